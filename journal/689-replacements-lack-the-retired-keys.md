# Replacements did not know the retired keys

**Found by** the reviewer of 513 (a model).

**Cause.** A standby starts with the newest cluster file alone, and no member accepts its key yet. So it lacked the files that list the keys of nodes removed earlier, and refused their requests for the cluster file.

**Fix.** The coordinator sends the earlier files to each standby.

**Cost.** Up to two calls per epoch and standby, before the seal.

**Test.** `join_after_crash_when_no_earlier_member_is_left` checks that the standby has stored them.
