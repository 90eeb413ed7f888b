# Two BGP peers with one address

**Found by** reading (a model), and shown with synthetic files. The peers' routes merged.

**Cause.** The import identified a peer by its address alone.

**Fix.** Rows of one session or dump that differ in the peer's AS, BGP identifier or interface are an error. Cost: such a file must be filtered first. None of the 47 peers in four files of RIS and RouteViews
gave that error. The session end of a second peer without rows still drops the first one's routes, with a warning.

**Tests.** `refuse_two_peers_with_one_address`.
