# What origins left open

[1080](1080-origins.md) left five problems.

**A removed origin's routes** counted toward `max_entry_count` for good.

| Option | Assessment; only the last was built |
| --- | --- |
| Refuse to remove an origin with routes | A write can arrive after the check, and a revoked operator's origin needs another writer first |
| Add tombstones for them to the starting table | No operator has signed those, and the pause would grow with the origin |
| **A tombstone collection also removes them** | The set follows from `max_origin_id` and the list of origins. No id is used again, so no request can bring one back. |

The node's log has a new variant of its epoch record for that, which it writes only if an origin has been removed.

**`revert` left drains in place,** so a leaked key's `next-hop drain --to` outlived the runbook. Drains now follow the rule for prefixes, after the routes, so that no traffic returns to an origin with wrong routes.
The archive is read again only if the current table has a drain of the selected operator. An undrain whose tombstone has been collected has no author, and stays.

**An undecided drain** could outrank its cancellation if the table's version was in the future: both took that version plus one. It is now recorded like a route's request.

**`GetEntries`** could ask for 10,000 prefixes of 1,024 origins each. It now stops counting at 100,000 candidates, and names the number of prefixes that fit.

**One failover of seven took 5 s.** It has not recurred in the 12 below. A relay syncs each view before it uses it, so one sync of 5 s would look exactly like that, and other work shared that disk.
That is an inference: the run recorded nothing at the relay.

## Two sites

`scripts/benchmark-origins --trials 10`, with 500,000 prefixes. A build without link-time optimization, on 32 vCPUs with a load average of 90 to 140. Steal time was not recorded. Times end when the other site answers datagrams to the first and the last prefix.

| Event | Trials | Since | ms |
| --- | --- | --- | --- |
| A drain or an undrain, of the origin or its next hop | 40 | The command's start | 402 to 735 |
| The primary is killed | 10 | The lease's end at a node | 10 to 239 |
| Its region is cut off | 2 | The same | 10, 20 |
| Its link fails, with a probe | 10 | The failure | 820 to 912 |
| It restarts | 10 | The restart | 7,090 to 7,596 |
| The cut heals | 2 | The heal | 3,430, 6,441 |

After the first of each command, the kernel forwarded all 500,000 prefixes to the expected site. No drain lost a datagram, no gateway wrote a route after its first import, and the kernel deleted none.

A run of `0cb5ed8f` with two trials kept every limit too, with drains of up to 862 ms at a load average above 250. After its second heal, traffic returned within 470 ms, so no hold-down applied.
I did not find out why. The cut ended just after the expiry, so the gateway may have renewed before it saw that.

## Peak without origins

`7fc4050` against `ae77c23`, which adds origins, in three alternating pairs on 16 nodes. The first pair, under 0.5% steal, had a p99 of 353 and 352 ms, and 17.1 cores each.
The others had 7 to 36% steal and decide nothing: 9,200 and 2,034 ms before, and 1,702 and 705 ms after.
