# Second reading of replay

**`--read-ahead-requests` keeps the load open loop.** It moves only CSV parsing before the start. Each request is still dispatched at its own time whatever became of earlier ones, and signed after that time.
Latency starts at the row's time, so a slow parser can only raise it. One trace of 173 requests on 4 nodes, development build, load average near 45:

| Requests read ahead | Updates submitted and committed | Duration, s | Lateness p99, ms |
| --- | --- | --- | --- |
| 0 | 17,300 | 8.07 | 5.5 |
| 80 | 17,300 | 8.09 | 9.1 |
| All | 17,300 | 8.11 | 11.4 |

The option has two limits. `harness_cpu_cores` omits the parsing that it moved. After the last parsed request, the offered rate falls to the parser's, which only the JSON report showed.
The summary line now ends with `lateness_ms`. An offered rate should be quoted only if that is small.

**Each of the checks P1 to P4 can fail**, and has a unit test in which it does. The forged request does reach a node: the client verifies it only after a refusal. Three things could pass wrongly:

| Gap | Fix |
| --- | --- |
| The final table was compared with receipts, but not with reads. It could lose an update that a reader had seen and whose client had no receipt. | P2 now requires every rank that was read at or below the final height. |
| `meets_latency_promise` came from p99, which omits updates dropped as `overloaded`. A run that refused 89% could meet it. | It counts them as late. The percentiles are unchanged. |
| A `byzantine` action with a misspelled `nodes` made no node faulty, and `random:K` silently chose fewer than K. | Both are errors. |

**Left as it is.**
- The exit code covers safety only. A run with failed updates or no reads exits 0; the tests assert the counts, and a reader of a benchmark must.
- P4 excuses every `behind` error, without checking that the client had seen a higher view.
- A receipt for a request that waited through a partition counts in p99 and the commit gap, which overstates both.
- One node's final table is checked. Whether the others converge shows only in `stale_node_count`.

**Structure.** A search for public items without a caller, and for unused dependencies, found none in the harness or the testnet. `--operator-rate` and `--zipf-exponent` have no caller in a script, and stay as settings of an experiment.
Three files had two jobs and were split: parsing and applying fault actions, a seed's phases and its kinds of fault, and opening and creating a testnet.
The other pairs of equal lines there are trait signatures, field-wise sums, and an enum beside the list of its variants.
