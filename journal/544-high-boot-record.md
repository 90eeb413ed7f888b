# K44: A high boot record keeps a reinstalled node lost (open)

**Found by** the first audit (a model). A node whose key had signed a boot record with the maximum term stayed `lost` after its reinstallation.

**Cause.** Voters accept a boot record of any height, and the fence needs the node's own record to be the highest.

**Not fixed; no fix was built.** The likely one is a rule that a vote covers only boot records below its header's height. An honest proposer must then hold such
records back on every path, including recovered pending requests, and watchers must not complain about them, or one faulty node stops all commits.
That changes the safety rules, and needs the model check. Two simulator tests also send records of the next term. Records that tables already hold would need a key rotation anyway.

A ban outlasts a reinstallation by at most 10 minutes. Peers cannot tell a reinstalled node from a faulty one that claims to be, since both hold the same key.

**Test.** `vote_after_own_key_signed_high_boot_record`, expected to fail.
