# Four credentials held all table transfers

**Found** by the server tester (a model). Four credentials each renewed one transfer on every node. `export`, new relays and their own revocation failed.

**Cause.** Four transfers cannot be divided among five credentials, and a tie went to the holder. The limit of 120 s began again with each subscription.

**Fix.** The server records how long each credential has held transfers, with a half-life of 10 minutes. At a tie, a holder yields to a credential once its
usage exceeds twice that credential's by 1 s. Subscribing again resets nothing. The factor makes the periods between interruptions grow, so slow readers, which
keep their chunks, still finish.

**Cost.** With more than four credentials at one server, a transfer can be interrupted after 1 s, and loses its chunks in flight. Each unused hostile credential
can delay others by about a quarter of a second, once.

**Tests.** `admit_transfer_while_other_credentials_hold_one_each`, `keep_transfer_against_credentials_that_subscribe_again_at_once`.

**Rejected without building.** One extra transfer per credential is simpler, but relays with their own credentials would then fill the budget of unsent
responses, which writers share.
