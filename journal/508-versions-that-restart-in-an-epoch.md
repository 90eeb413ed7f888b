# Versions that restarted in an epoch (K8)

**Found by** the epoch tester (a model). After an epoch change, a row of a rate-limited import replaced a later `add` and `drain`.

**Cause.** The drain of an entry of an earlier epoch wrote version 0. The import took that for an earlier write, and signed its row again.

**Fix.** A derived version continues that of its entry in any epoch. It restarts only from a version of an earlier epoch that is over 1 s in the future. Since
versions now keep their meaning, `drain` and `revert` also sign again after an epoch change, with the same version. A gateway does not: it decides again from
its next view.

Cost: a second request for a drain in flight during an epoch change.

**Tests.** `continue_version_of_earlier_epoch_unless_it_is_in_future`, `move_derived_change_of_command_but_not_of_gateway_to_next_epoch`.

**The same loss elsewhere.** A Rust writer gave its first changes the epoch of its first answer, however late that came, and so could restore a route whose
withdrawal had been collected. After 3.3 s they now keep the epoch that it knew at its start (`restore_no_collected_route_after_late_first_synchronization`).
We did not use the usual 1.5 s: with an outdated cluster file and a slow link, every first write after a collection would expire.
