# A sealed withdrawal was not charged

**Found by** a history tester (a model), in 2 of 2 runs. At 10 updates/s, a request of 2,000 updates with one withdrawal was pending at the seal of a collection. The next one had its receipt after 9 s instead of 200 s.

**Cause.** `charge_pending` (entry 641) looked for the request in the starting table, from which the collection has removed its tombstone.

**Fix.** It looks in the table before the collection. That costs nothing.

**Test.** `charge_withdrawals_that_seal_of_collection_decides`.
