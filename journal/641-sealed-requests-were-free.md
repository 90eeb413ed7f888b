# A request that the seal decided was not charged

**Found by** the history tester (a model): at 10 updates/s, two requests of 2,000 updates got receipts 8 s apart, around an epoch change.

**Cause.** Only adoptions charge requests, and the starting table is none.

**Fix.** At the handover, a node adds to the deficits those of its pending requests that the starting table holds. Peers learn that from f + 1 reports,
so a request that fewer nodes had voted for is charged only at those.

**Cost.** Two lookups per pending update at an epoch change.

**Test.** `charge_request_that_seal_decides`.
