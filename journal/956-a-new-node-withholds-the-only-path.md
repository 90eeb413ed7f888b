# A new node's address made a gateway withhold its only path

**Found by** the connector tester (a model), by reading the code. It was shown in a unit test, not on a running gateway.

**Cause.** The router's own route was gone, and an exported backup had taken over. An epoch added a node in that prefix. With no earlier route for its address, the gateway withheld every covering export, and so lost all nodes.

**Fix.** If another protected address has exactly that prefix as its known route, the new address shares it. Entry 970 extends that to less specific known routes.

**Test.** `keep_export_that_is_only_path_after_addition_of_node`.
