# K13: A removed or rotated node never learned the change

**Found by** the epoch tester and the recovery tester (models). It accepted revoked credentials, stayed sealed, or formed a second cluster.

**Cause.** It asked with its old key, which the members refused.

**Fix.** Nodes accept the keys of earlier epochs for `GetClusterFile` alone, up to the file that removed the key. A starting node asks all nodes at once, ahead of the 2 s of a cold start, and a healthy one asks one node every 10 s. Pushing the file was rejected: every member would call every retired address for ever, and an old node does not know the new members' keys. Removed nodes that reach no node of a later epoch cannot learn it. A standby that no epoch has listed has no key to ask with.

**Cost.** A retired key can open connections, within the limits of any credential. One TLS handshake per node every 10 s, and one per peer at each start.

**Test.** `learn_own_removal_and_nothing_later`.

A review of this fix found 689. What remains open is in 691.
