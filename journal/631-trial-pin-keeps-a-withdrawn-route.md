# A trial pin kept a withdrawn route

**Found** by the tester of the relay fixes (a model). With one of two named upstream relays down and no view for 30 s, the name server's pin moved to a wrong route, and stayed after its withdrawal. A regression of the fix in 534.

**Cause.** The name servers counted as addresses of every upstream relay. The failed relay started the trial, and the subscribed one prolonged it.

**Fix.** A name server tries a certified path only while no name resolves, a subscribed address starts no trial, and every trial path ends when it is no longer certified. The cost: behind a silent gateway, a change of that route's next hop interrupts views until the next trial, and name servers get only the 10 s of each trial.

**Tests.** `keep_host_path_to_name_server_while_names_resolve`. The rules for a shared address and for a withdrawn trial path have no test of their own.
