# Client failover without a retry storm

**Problem.** The protocol's rule is simple: after a refusal or 500 ms, send the request to 5 random nodes, which escalate it to all. That defeats a lying
ingress. But overload also shows as refusals and delays, and then the rule multiplies the load by at least 6. The client cannot tell a liar from an
overloaded node by one answer. The options below were reasoned about, not built and compared, except where a figure is given.

| Question | Rejected | Chosen |
| --- | --- | --- |
| `overloaded` | Believe it: one liar in a two-node region refuses half of all requests. Fail over as usual: 6 calls or more per refusal. | One other node at a time, without escalation, from a budget of 20 retries/s per client. A node is avoided only if another accepts the request and it has accepted nothing for 5 s, so a rate-limited client does not wander over every node's quota. |
| No receipt after 500 ms | Always fail over: once latency passes 500 ms under load, every request is multiplied, which raises latency further. | Wait while the ingress still delivers receipts and no request sent 200 ms later has overtaken this one. A queue is first in, first out; censorship is not. At most 32,768 updates per client are in escalation. |
| `unauthorized` | Wait for f + 1 nodes: 40 connections for a typing error. | Validity depends only on the bytes and the cluster file, so the client checks it itself after the first refusal. If it finds the request valid, it needs f + 1 nodes. |
| Has a bad node recovered? | Give it a real request after a back-off: each such request costs 500 ms. With 5 silent nodes in a region, 25 requests/s and a 16 s back-off, that is 1.25% of requests, so it sets the p99. | Send it a copy of a request that also goes to a healthy node. Duplicates are harmless in a lattice. |
| Latency samples | Use every receipt: a failover node often returns an already decided request in one round trip, and then every honest ingress looks slow. | Sample only first attempts and probes. |

**Checked.** With 16 mock nodes, of which 5 are faulty, including the client's whole region, writes and reads succeed for 8 behaviors. With all 16
answering `overloaded`, the test requires fewer than 700 calls for 500 requests; the plain rule would make at least 3,000.

**Connections.** tonic's lazy channel gives each queued call its own connection attempt, one after the other (read in its `reconnect.rs`). Behind a
silent cut that is 2 s per call. The pool shares one handshake among all callers instead.

**Measured** on 16 real nodes, development build, machine at load average 35 to 100 on 8 cores:

| Command | Time, process start included |
| --- | --- |
| `route add`, idle cluster, proposer in the client's region, 12 runs | 260 to 332 ms, median 301 ms, about 26 ms of CPU. The very first command took 358 ms. |
| `route add` just after its region is cut off | exit 4 after 3.35 s |
| `route get` there | 0.83 s, of which 0.6 s is the search for a fresher node |
| `route withdraw` just after the heal | 0.76 s |

**What failed.** In that cut the error blamed a distant node's connect timeout, because the local ingress had not answered yet. The timeout is now
reported against the ingress. A write from a cut-off region would also have exited 9 instead of 4, when its preliminary read found every node behind.
It now submits anyway.

**Weak.** A liar that accepts one request every 5 s and answers `overloaded` to the rest is not avoided, and past the retry budget the caller sees its
refusals. A pinned or isolated client has no better option than to wait for the timeout.
