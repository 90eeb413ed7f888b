# A downstream relay never learned its upstream's new authority

**Found by** the operations tester (a model). A relay that reached only its upstream was down while the authority was replaced. It then kept its old view for good.

**Cause.** It refused the upstream's certificate before it could fetch the file that lists the authority. Only connections to nodes fetched cluster files after such a refusal.

**Fix.** Connections to relays do so too. At its start a relay also asks its upstreams for missing earlier files.

**Test.** `follow_upstream_whose_authority_a_missed_epoch_has_added`. The fetch at the start has no test.
