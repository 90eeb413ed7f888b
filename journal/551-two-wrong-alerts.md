# A missed gap alert, and a false one for standbys

**Found** by the recovery tester (a model). `CurlewArchiveGap` missed each restart after the first, and `CurlewNodeDown` fired for a running standby.

**Cause.** A restart resets the gap counter and adds one gap, so it was 1 before and after. A standby answered every path with 503.

**Fix.** The archiver exports the end of its newest gap, and the rule also fires for an hour after that. A standby serves `/metrics`.

**Cost.** Installed alert rules need the new file.

**Tests.** A case in `alerts_test.yml`, and `wait_until_standby` of the deployment tests.
Without the standby's `/metrics`, the latter times out.
