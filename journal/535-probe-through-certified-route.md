# A probe that followed a certified route

**Found** by the relay tester (a model). A discard route for a probed next hop's address marked it as down, although it forwarded.

**Cause.** The probe connected through the kernel table with the certified routes, which the resolver ignores.

**Fix.** A covered probe address and its IPv4 gateway get a pin of the host's own path, never of a certified one. Binding the socket to the link would not avoid a covering route on that link, nor reverse-path filtering of the answer. The cost is that of any pin: the kernel does not apply the certified route to that one address.

**Tests.** `probe_next_hop_through_host_path`.
