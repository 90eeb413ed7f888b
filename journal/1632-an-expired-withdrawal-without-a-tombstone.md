# An expired withdrawal left no tombstone

**Problem.** In one of 243,000 checks of concurrent writers, a stream announced a new prefix and withdrew it 0.24 s later. Both lines were reported as applied, and the route stayed. Release 0.4.0 has the same code.

**Cause.** Both were issued after a tombstone collection had begun, but signed for the epoch before it, so the nodes refused them. The writer reads the prefixes of a refused request, and took the absent prefix
for a collected tombstone: the withdrawal was finished. The announcement was signed again for the new epoch, and met no tombstone.

**Fix.** A result that rests on such a read is renewed by the same rule as a refusal. A withdrawal that was issued before the collection still needs no tombstone, since every earlier announcement has expired too.

**Not chosen:** keeping the read's result while the withdrawal is signed again, as after a receipt. If a full table then refused the tombstone, that result would stand without waiting for the earlier write.
The cost of discarding it: other changes of that request that were issued before the collection now fail as expired.
