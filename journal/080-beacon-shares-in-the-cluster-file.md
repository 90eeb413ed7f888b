# 080: Beacon shares travel inside the cluster file

**Problem.** Each epoch deals a new term beacon, so each node needs a new secret per epoch. A node that was down during a change must still follow by itself.

Options, reasoned about and not measured:

| Option | Verdict |
| --- | --- |
| One secret file per node, copied by the administrator | 120 copies per change, and a node that was down needs a person |
| The coordinator sends each share over TLS | A node that was down misses its share for good |
| Distributed key generation | Another Byzantine protocol, for a key that affects only progress |
| Encrypted shares in the file, outside its hash | A faulty node could pass on a valid file with damaged shares |
| Encrypted shares inside the signed file | Chosen: 80 bytes per node, and any holder can serve it |

Encryption is HPKE (the `hpke` crate). The X25519 key comes from HPKE's own `DeriveKeyPair` on the identity secret, so key files did not change.

**First plan, dropped.** A mandatory field in `beacon` would have changed every cluster hash and the published test vectors. The field now comes last and is hashed only
if it is not empty. That is unambiguous, because the fields before it are self-delimiting.

**Limit.** The host that runs `assemble` sees the whole beacon key.
