# 350: One admission window, and credit that reserves nothing

**Problem.** At three times the peak, 87% of the requests failed. A node verified a signature, started a task and a timer, and woke the protocol thread before it refused a request.
A cut-off region answered `overloaded` 27,798 times, which violates P4. Entry 105 also suspected the smallest window, 182 requests at 120 nodes, of the slow standing start.

The options were compared by reasoning. Only the chosen ones were built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Window | Additive increase and multiplicative decrease needs a signal per round trip and three constants. A target of the lowest recent latency plus Δ creeps upward under lasting overload. | The cost decided in the last 4 Δ. By Little's law a full window grows below 400 ms and shrinks above. |
| Credit | A reserved part of the window per stream: 1,000 idle streams strand all of it. A limit per stream: one bulk request blocks a gateway's other operators. | A limit per operator, the same on every stream, that reserves nothing |
| Excess requests | A fair queue at the node. Its delay looks like a faulty ingress, so clients would send copies. | Refused at once; they wait at the client |
| Forged requests | Charge the named operator, and refund after the verification: a flood keeps its share full. A congestion signal from refusals can be forged too. | Test before the verification, charge after it. Only verified requests move the limits. Connections take turns before that. |

**Price.** Calls in one verification batch are tested separately, so more can pass than fit. Those are verified and then refused, at most one batch per thread each time the window opens.

**Checked** in a model of a queue followed by a fixed delay (`admission.rs`). From a standing start, one node reaches 43,000 requests/s of 8 nodes, or 200,000 updates/s of 16, within 2 s.
When capacity halves, ten greedy operators each keep over 90% of an equal share, at a latency of at most 410 ms. A small operator beside a bulk writer is never refused.
Throughput on real processes was not measured for this entry.

**Weak.** The floor that carries the peak through a proposer change is 36,000 small requests. A cluster that decides 30,000 per second holds them for 1.2 s under overload,
so the window controls latency only above about 90,000 requests/s. The client's timeout therefore follows the latency (entry 351).
