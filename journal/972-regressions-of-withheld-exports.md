# Three regressions of the gateway's protection (open)

**Found by** the last gateway tester (a model), in the fixes of entries 951, 958 and 970. They came too late for a fix or an undo, so none was tried.

| What happens | Cause | Possible fix |
| --- | --- | --- |
| A link flap cuts the gateway off for good, if the router's own route does not return and its default route does not reach the nodes | The unresolved export is withheld, and `select_route` records the default route as the router's own. The export then stays split. | Keep the earlier prefix length, or undo 951. Its bug ended with the outage, so it was the smaller one. |
| An unresolved export is withdrawn and announced every second | `mark_unresolved_exports` examines every kernel table, also an unused one | Examine only the tables that the rules select |
| After a node's move, fragments outrank the router's equal prefix for about 1 s | `find_shared_route` gives the new address another node's default route | Look the address up first |

**Test.** `announce_whole_export_again_after_link_flap` is an expected failure. The other two have no test.
