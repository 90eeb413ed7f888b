# The groups of a stopped relay

**Found** by a model that read the journal, and reproduced by the relay tester (a model). A relay with table 511 and metric 2029 deleted the routes of a stopped one with table 254 and metric 2030.

**Cause.** Both have one block of nexthop ids, and a relay took every object of its block and protocol for its own. The lock covers only running relays.

**Fix.** A starting relay lists its protocol's routes in all tables. The groups that routes of another table or metric use, and their members, count as foreign. The lock makes one check at the start sufficient. That dump now walks every table.

**Tests.** `keep_objects_of_stopped_relay_with_same_id_block`.
