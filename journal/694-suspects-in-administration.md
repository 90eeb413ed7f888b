# Suspects in administration

Three of six were reproduced and fixed: a stale backup (577), a survivor one epoch behind (568, 681), and a failed write of an epoch file (564).
The admin fixer (a model) examined the others in the code, and ran no attack for them.

| Suspect | Result |
| --- | --- |
| One administrator key evicts stored starting tables | Possible with 32 different valid tables, which needs undecided signed requests or an operator key. Plain reruns store equal ones. Writes then stay stopped, but each member keeps its table and votes (681) for a forced recovery. Refusing the 33rd would let that key block every change. Reproduced and fixed later: 842. |
| `AddClusterFile` occupies the blocking threads | Our guess was a pairing per node before the signature check. A test with an invalid proof of possession refuted it: `build_successor` checks no proofs. Its work is linear in the message, and calls wait in one queue. That queue was the bug: 843. |
| An epoch change discards evidence | It does. Evidence names a node index of one epoch, and a saved file still verifies with that epoch's cluster file. No promise covers the node's copy, and the alert's remedy starts with its download. |
