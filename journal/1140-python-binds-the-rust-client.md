# The Python client binds the Rust one

## Problem

The pure-Python client of release 0.4.0 wrote 3,500 to 6,500 updates/s and made 326 lookups/s on a table of 2 million prefixes. Its watch needed 134 s for the first view, joined about 2,000 changes/s, and so
never caught up at Peak. Its 3,900 lines repeated the Rust writer, failover and table transfer, and it had two known issues of its own. It was also the audit's decoder, so the audit shared code with a product.

## Decision

`clients/python` is a PyO3 extension over `curlew-client`, with about 600 lines of Python for the value types and the asyncio interface. The decoders moved to `tests/audit/formats`. The old client is in `a757eb7`.

| Question | Chosen | Rejected, without a prototype |
| --- | --- | --- |
| How does a result reach the event loop? | A queue of call ids and one socket per loop. The loop's thread builds the Python objects. One wake-up serves all finished calls. | `pyo3-async-runtimes`: each result takes the interpreter lock on a Rust thread and calls `call_soon_threadsafe`. A Rust thread that waits for that lock also complicates `fork` and the interpreter's exit. |
| Where are the timeout and the queue of writes? | In `BatchWriter`, so Rust callers get them too. It ranks a call when it is issued, and then lets it wait for a permit. | In the binding: a queued call would be ranked after a later one that passed it. `Pipeline`: one FIFO, so a small write waits behind bulk ones. |
| What are routes? | Frozen dataclasses that hold their checked Rust form, so a write copies no field | Extension classes, which break `dataclasses.replace` |
| One Rust client or two? | Two, on one `Connector`. Writes must go on without a height file, and reads must not. | One tolerant client would let a later process read backward. |
| Who renews a lease? | Rust, but Python restarts it after three results | Rust alone would keep the lease of a controller whose event loop hangs. |

[1141](1141-fork-with-rust-threads.md) covers `fork`.

## Measurements

MEASUREMENTS

## What failed

- The first audit check of a whole table's root failed: the root also covers boot records, which no client lists. It now compares each IP version's subtree with a proof.
- The audit's selection kept one weight when a drain merged two next hops. The product adds them, which the manual then stated. The decoders of format 3 needed no correction. The selection's author had seen the Rust code, so it is less independent than they are.
- `keep_lease` waited for ever for an origin without a lease that the operator may not write. It now checks the permission first.
- On an overloaded host, a valid change that shared a request with a refused one failed despite a long `timeout_s`: the read and the request after the refusal had one attempt each. They now repeat until the timeout.
- A second `close()` after a cancelled one returned before the writes had their results.
- The two longest fault schedules landed on one pytest worker, and the run took 426 s. They now start first, each in its own.

## What stands in the way

`submit_change` is bound by the interpreter. With 20,000 tasks, its thread spent 30 µs per call on a busy host, of which 12 µs were the cycle collector's passes over the waiting tasks, and under 2 µs the extension.
`iter_routes` is bound by `ipaddress`, which builds each network in Python.
