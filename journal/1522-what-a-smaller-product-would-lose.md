# What a smaller product would lose

**Goal.** [1282](1282-the-size-of-the-product.md) missed 68,540 lines by about 11,300, and found no copies to merge. This review looked for code that can go without the loss of a documented behavior or a test.
It read about 30,000 of the 90,165 lines: catch-up, the client without its submissions, the command line, the archive, the testnet, TLS, storage, the BGP import, and the table's encodings.
It did not read the mempool, the mesh, the server, the relay's kernel routes or the types.

**Result: still a miss.** By `scripts/count-lines COMMIT~ COMMIT`:

| Commit | Change | Lines |
| --- | --- | --- |
| `b5b2e2b5` | Test support moves to `testing/`, which is most of this figure. The client no longer supports nodes of 0.2.0. | -357 |
| `292a4128` | One decoder of BGP updates, and one queue of submissions for both importers | -73 |
| `9b6f2f4b`, `d2135b20` | Longer names | +56 |
| `055a6032` | No import cycles between sibling modules | +71 |
| `527a07f8` | Two more files behind the disk interface ([1521](1521-a-read-error-taken-for-damage.md)) | +28 |
| | **Total** | **-275** |

## The decoder

Both decoders got 3 million random messages. They agreed on 2,978,006, and 3,785 differed only in the subcode of a session reset.
The other 18,209 have IPv4 prefixes without `NEXT_HOP`. The gateway now withdraws their `MP_REACH_NLRI` prefixes too, as RFC 7606 requires.

## A mistake

A search of the Rust sources found no caller of the testnet's `RelaunchNode`, so `b5b2e2b5` deleted it. The Python audit sends it as JSON, and three schedules failed until it was restored.
`d2135b20` likewise renamed a log field that a test counts. Search all languages for a name that is serialized or logged.

## What the goal would cost

These parts can be removed alone. Each has users in the manual and tests of its own, and the protocol needs none.

| Part | Lines | What users would lose |
| --- | --- | --- |
| Kernel routes: `kernel`, `netlink` and `resolver` of the relay | 5,070 | A relay that forwards traffic |
| `curlew-bgp` | 3,720 | The gateway |
| `curlew-testnet` and its command | 3,900 | `curlew testnet`, which the quick start and most tests use |
| `curlew-import` | 2,880 | MRT, bgpdump, CSV and JSON files |
| `curlew-archive`, with `route history` and `route revert` | 2,630 | History and rollback |

The goal needs three of them. Smaller candidates remain, each below 100 lines: `clap` arguments on the administrator's own types, and the support for nodes of 0.4.0 in the epoch change.

## Import cycles

`scripts/find-import-cycles` lists the sibling modules that import each other, and now finds none. Most cycles came from a type that both modules use, and ended when it moved to a file of its own.
The protocol crate and the client followed after this count, for 25 more lines.
