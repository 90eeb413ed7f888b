# Four credentials held all table transfers

**Found** by the server tester (a model). Four credentials each renewed one transfer on every node. `export`, new relays and their own revocation failed.

**Cause.** Four transfers cannot be divided among five credentials, and a tie went to the holder. The limit of 120 s began again with each subscription.

**Fix.** The server records how long each credential has held transfers, with a half-life of 10 minutes. At a tie, a holder yields its slot to a credential once
its usage exceeds twice that credential's by 1 s. Subscribing again resets nothing. Up to 16 transfers continue without a slot. Beyond that, one of them ends by the same rule, with 30 s.

**A regression** of this fix is in [707](707-a-yielded-transfer-was-aborted.md).

**Cost.** A server runs up to 20 transfers instead of 4. Each 20 unused hostile credentials can delay others by about 30 s, by arithmetic.

**Tests.** `admit_transfer_while_other_credentials_hold_one_each`, `keep_transfer_against_credentials_that_subscribe_again_at_once`.

**Rejected without building.** One extra transfer per credential, without a bound, is simpler, but relays with their own credentials would then fill the budget of unsent
responses, which writers share.
