# The Python client binds the Rust one

## Problem

The pure-Python client of release 0.4.0 wrote 3,500 to 6,500 updates/s and made 326 lookups/s on a table of 2 million prefixes. Its watch needed 134 s for the first view, joined about 2,000 changes/s, and so
never caught up at Peak. Its 4,000 lines repeated the Rust writer, failover and table transfer, and it had two known issues of its own. It was also the audit's decoder, so the audit shared code with a product.

## Decision

`clients/python` is a PyO3 extension over `curlew-client`, with about 700 lines of Python for the value types and the asyncio interface. The decoders moved to `tests/audit/formats`. The old client is in `a757eb7`.

| Question | Chosen | Rejected, without a prototype |
| --- | --- | --- |
| How does a result reach the event loop? | A queue of call ids and one socket per loop. The loop's thread builds the Python objects. One wake-up serves all finished calls. | `pyo3-async-runtimes`: each result takes the interpreter lock on a Rust thread and calls `call_soon_threadsafe`. A Rust thread that waits for that lock also complicates `fork` and the interpreter's exit. |
| Where are the timeout and the queue of writes? | In `BatchWriter`, so Rust callers get them too. It ranks a call when it is issued, and then lets it wait for a permit. | In the binding: a queued call would be ranked after a later one that passed it. `Pipeline`: one FIFO, so a small write waits behind bulk ones. |
| What are routes? | Frozen dataclasses that hold their checked Rust form, so a write copies no field | Extension classes, which break `dataclasses.replace` |
| One Rust client or two? | Two, on one `Connector`. Writes must go on without a height file, and reads must not. | One tolerant client would let a later process read backward. |
| Who renews a lease? | Rust, but Python restarts it after three results | Rust alone would keep the lease of a controller whose event loop hangs. |

[1141](1141-fork-with-rust-threads.md) covers `fork`.

## Measurements

[Performance](../docs/performance.md#the-python-client) has the figures. All are single runs on a host whose cores were over 80% busy with other work, so they are no comparison on equal terms.

| Change | Before | After |
| --- | --- | --- |
| The loop's thread polls a write's result instead of a task, and callers share result objects | 23,700 `submit_change`/s at 53 µs of CPU | 33,300 at 40 µs |
| Boxing the future of a read | 8,500 lookups/s at 155 µs | 7,800 at 153 µs: no gain |
| Three Rust clients for concurrent reads, in `f12279d` | 7,900 to 8,400 lookups/s | 7,000 to 9,200: no clear gain, so it is reverted |

## What failed

- The first audit check of a whole table's root failed: the root also covers boot records, which no client lists. It now compares each IP version's subtree with a proof.
- The audit's selection kept one weight when a drain merged two next hops. The product adds them, which the manual then stated. The decoders of format 3 needed no correction. The selection's author had seen the Rust code, so it is less independent than they are.
- `keep_lease` waited for ever for an origin without a lease that the operator may not write. It now checks the permission first.
- On an overloaded host, a valid change that shared a request with a refused one failed despite a long `timeout_s`: the read and the request after the refusal had one attempt each. They now repeat until the timeout.
- A second `close()` after a cancelled one returned before the writes had their results.
- The two longest fault schedules landed on one pytest worker, and the run took 426 s. They now start first, each in its own.

## The tests of the old client

Most of them patched its internals. They are in `a757eb7`.

| Old tests | Successor |
| --- | --- |
| Malformed replies, stale nodes, faulty chunks and deltas, reads that never go backward, epochs and shared cluster files | The same scenarios through a proxy, in `test_python_client.py`. The oversized reply is one of the malformed ones, and no longer checks when it is refused. |
| Order of writes: undecided, delayed, above a future version, across epochs and collections | `test_python_writer.py` holds the request in a proxy instead of a patched method. |
| A full table, and the queue lock of a cancelled call | `test_python_full_table.py`, `test_python_lifecycle.py`. The case with room for some of a batch's new prefixes has no Python successor. |
| Silent nodes fail a write in 3.2 to 3.5 s of simulated time | `test_write_has_deadline_of_promised_timeout` checks the same bounds on the deadline that nodes get, and `test_running_and_queued_writes_fail_on_silent_nodes` the errors. Neither times the return. Errors no longer list each node. |
| The two known issues, and small writes beside bulk ones, in simulated time | `test_small_write_passes_stalled_bulk_calls` and `test_write_does_not_wait_for_batches_with_new_prefixes` check that the write returns while the others are stalled, not that it takes under 2 s. `batch_window.rs` tests the deadlines. |
| The clock comparison, version tags, epoch ages, the height file's lock and sync, the trie, the delta decoder, keepalive, a watch's return to its region, rotated keys | Deleted with the Python code that they tested. The package now runs the Rust code, which has its own tests. They were not compared one by one. |
| A wheel builds from the source distribution | `scripts/check-python-package`, which is not in `scripts/test` because it makes three release builds |

## What stands in the way

- **Lookups miss 10,000/s** on that host, where the Rust benchmark made 9,900. No thread of the client was over 45% busy, 1,024 tasks gave no more than 256, and two processes gave 16,400 together.
  The guess was a node's rate per connection. The trial above did not confirm it, but did not check that its clients opened separate connections. The cause is open.
- **The watch misses 200 ms** on that host. A changed route costs about 12 µs in `ipaddress` and `Route` objects, and the cycle collector traverses them. The lag also includes the backlog of the first view.
  The next steps are a cache of next hops that outlives one part of the changes, and a profile on an idle host.
- `submit_change` is bound by the interpreter. Before the change above, its thread spent 30 µs per call with 20,000 tasks, of which 12 µs were the collector's passes over the waiting tasks.
