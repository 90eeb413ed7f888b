# K52: `admin check` accepted a revoked credential

**Found by** the second audit (a model). It called the client configuration valid.

**Cause.** It read only local files, and a revoked credential cannot fetch the file that revokes it.

**Fix.** It also presents the credential to the nodes, and exits with 6 if f + 1 reject it. Without reachable nodes it checks only the files.

**Cost.** The command now uses the network, and waits for the connect timeout if nodes are silent.

**Test.** `report_revoked_credential_in_check`.
