# Route types and policy without changing existing bytes

**Problem.** Operators need discard routes, weights, and limits on prefix lengths and next hops. Table roots, receipts and cluster hashes of the release must stay
valid, and nodes of two releases must never disagree on whether a request is valid.

| Option | Result |
| --- | --- |
| A reserved next hop, such as 0.0.0.0, means discard | Rejected: the release accepts any address, so stored routes would change their meaning. |
| A new version of the request, proof and delta formats | Rejected: a server would have to encode per reader, or released readers would stop at the node upgrade. |
| A flag in values that the release refuses: `0x40` in a request, 512 in `family_bits` | Chosen. Old routes keep their bytes and ranks, and byte order is still rank order. |

The cluster file's version enables the flag, in the function that already checked scopes for every acceptor. The protocol crate did not change.

**Details that needed a decision.**

- Version 1 does not hash the policy fields, so it must refuse them. Otherwise anyone could add an unsigned limit to one node's file.
- Prefix lengths apply to withdrawals too. Otherwise a key limited to /32 could still withdraw a /8.
- IPv4-mapped next hops are compared as IPv4. Otherwise the scope `::/0` would allow every IPv4 gateway.
- Weights have 8 bits, which fit a Linux nexthop group and BIRD. The largest update grows from 159 to 167 bytes, so the request limit rose to 1,680,000 bytes.
- Weights are inline in `Route`, which grows from 24 to 32 bytes. The trie holds encoded records and does not grow. The effect on lookup speed was not measured.
- Raising the version needs every node's acceptance of the plan. With only a quorum, the nodes that were not upgraded would drop out unnoticed.
