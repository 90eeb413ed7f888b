# A gateway's delayed change undid a drain (K9)

**Found by** the BGP tester (a model). A gateway's request from a cut-off region was decided after `drain --to`, and restored the drained next hop.

**Cause.** From version 999, the drain wrote 1000 and the gateway 1999.

**Fix.** Over a gateway's entry, a command adds 100,000, which is above 100 consecutive undecided requests of a gateway. Over another entry it exceeds a
gateway's first request, but only if it lowers the metric or replaces a tombstone: otherwise the gateway would replace its result anyway.

We rejected the large increment for all entries. It equals 0.1 s, so a drain would outrank a stream's next change of the prefix. Cost: an ordinary write loses
if its version is within the increment, and it is still undecided at the command's read.

**Tests.** `rank_derived_command_above_concurrent_change_of_gateway`.
