# The fragments of a split route kept its old next hop

**Found by** the fixer of entry 951 (a model), in the rerun of the tester's script. The gateway had split a route around a node. The route then got another next hop, and the router kept forwarding to the old one.

**Cause.** The exporter looked at fragments only when their set changed. A new next hop or metric leaves that set as it is.

**Fix.** It also compares them with what it has sent whenever a split route changes.

**Test.** `export_fragments_again_after_change_of_split_route`.
