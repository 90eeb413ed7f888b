# Versions that restarted in an epoch (K8)

**Found by** the epoch tester (a model). After an epoch change, a row of a rate-limited import replaced a later `add` and `drain`.

**Cause.** The drain of an entry of an earlier epoch wrote version 0. The import took that for an earlier write, and signed its row again.

**Fix.** A derived version continues that of its entry in any epoch. It restarts only from a version of an earlier epoch that is over 1 s in the future. Since
versions now keep their meaning, `drain` and `revert` also sign again after an epoch change, with the same version. A gateway does not: it decides again from
its next view.

Cost: a second request for a drain in flight during an epoch change.

**Tests.** `continue_version_of_earlier_epoch_unless_it_is_in_future`, `move_derived_change_of_command_but_not_of_gateway_to_next_epoch`.
