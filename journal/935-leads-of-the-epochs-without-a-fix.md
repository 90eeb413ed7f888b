# Leads on epoch changes without a fix

The admin fixer (a model) tried these leads of earlier testers (models) on four real nodes, on an overloaded machine.

| Lead | Tried | Result |
| --- | --- | --- |
| A relay of `26ff5a0` is stranded by a rotation of all node keys | The rotation with that relay running, and after its upgrade, as the changelog orders | Only the old program keeps its old view. Upgraded before or after the rotation, the relay follows. |
| One hung node stops the Rust client's writes for 5.5 s in an epoch change | `route add` and `route stream`, with a node suspended before or during the change, also a replaced one | At most 1.5 s, or 2.7 s if the writer's and the coordinator's own node hangs just before the seal. For Python, see 934. |
| The test of 843 passes without its fix | The test, with the early check of the signatures removed | It fails. |

One of these runs showed an open bug: see 936.
