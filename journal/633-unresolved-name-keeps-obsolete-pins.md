# An unresolved name kept obsolete pins

**Found** by the tester of the relay fixes (a model). While a name in `--upstream` did not resolve, a former source stayed pinned against its certified route. A regression of the fix in 534.

**Cause.** The file `pins` did not say which addresses belonged to a name, so all were kept.

**Fix.** It also holds the last addresses of each configured upstream relay, and the name servers. Only those stand in for an unresolved name. The file's format, which no release has written, changed.

**Tests.** `unpin_former_source_while_another_name_is_unresolved`.
