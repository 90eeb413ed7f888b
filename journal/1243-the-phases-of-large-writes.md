# The phases of large writes, of a BGP import and of `route add`

**Problem.** An import of 2 million routes took 5 to 6 s (aim 3), 250,000 reroutes 2.2 s (1), `route add` 329 ms (250), and a BGP import made 71,000 routes/s (200,000). **All four aims are still missed.**

## Changes

| Change | Cause that it removes |
| --- | --- |
| After 1 MiB of a file, an import downloads the table and connects to a quorum while it parses on | The phases followed each other. The fresh read now takes 80 ms, one round trip, instead of three. |
| New requests wait up to 100 ms for the best stream's first credit | A new stream takes one large request. The next seven went to other nodes, most of them behind two wide-area handshakes. |
| A gateway syncs its claims once for all free requests of the window, and keeps the prefixes in flight in order | One sync per request, and a cache miss for each hash |
| A command dials all nodes before it reads from the first | About 20 ms before the slowest phase could start |

## The window

4 nodes on 32 AMD EPYC vCPUs without AVX-512, at 0.2 to 0.7% steal. One run each, with the first two changes.

| First; largest window | Growth per receipt | Updates per request | Import of 2 million, s | Of that, submission | Import of 250,000 | Stream of 250,000 |
| --- | --- | --- | --- | --- | --- | --- |
| **8; 128, as in the product** | 1 | 2,000 | 6.3 | 4.9 | 2.10 | 1.63 |
| 8; 128 | 4 | 2,000 | 6.0 | 4.3 | 2.07 | 1.64 |
| 64; 128 | 4 | 2,000 | 6.2 | 4.8 | 1.73 | 1.63 |
| 64; 256 | 4 | 2,000 | 5.3 | 3.8 | 1.83 | 1.76 |
| 128; 512 | 4 | 1,000 | 6.1 | 4.6 | 1.85 | 1.63 |
| 8; 96 | 4 | 5,000 | 5.5 | 3.5 | 1.73 | 1.41 |

We expected the first window to be the limit. It is not: with 64 requests at once, the last of 125 took 850 ms. Larger requests seemed to help more.

**That failed.** `0cb5ed8f` lets requests grow from 2,000 to 5,000 updates with a window of up to 64, which triples per round trip. In three runs, an import of 2 million took 6.0 to 6.5 s and 290 to 297 MiB, over the aim of 256.
An import of 250,000 took 2.0 to 2.1 s, and a stream of 2 million 6.9 to 7.3 s and 675 to 781 MiB, where entry 1162 has about 500. Two other testnets shared that machine and its disk, so the times prove no loss. But the memory is a real cost,
and the gain rested on one run, so the window is as before.

With that commit's other changes, `route add` has a median of 258, 258 and 261 ms in 25 commands, against 277 before it dialed first. A BGP import makes 97,000 to 108,000 routes/s in five runs. Its changes were not measured by themselves.

## What stands in the way

| Operation | Phases | Limit |
| --- | --- | --- |
| Import of 2 million | Parsing 1.1 s, fresh read 0.1, plan and checks 0.2, submission 3.5 to 4.9 | Nothing may be sent before the whole file is checked, and four nodes decided at most 570,000 updates/s. Their protocol threads were 40% busy. A parallel parser, which would save about 0.8 s, was not tried. |
| Import of 250,000 | Parsing 0.2 s, fresh read 0.1, the rest of the download 0.3, submission 1.0 to 1.4 | The same rate |
| `route add`, 16 nodes | About 25 ms to start, half of it to parse a cluster file of 1,000 operators. Then the receipt takes 175 ms, and the comparison of clocks 245. | The comparison needs six nodes, so three round trips of 80 ms: TCP, TLS and the call. A stored comparison would help only repeated commands (entry 1042). |
| BGP import | One task takes 68% of the gateway's processor time: planning 21%, adopting views 16%, recording claims 21%. B-tree searches are its largest item, at 14%. | Each prefix is planned three times, through four maps. The task would have to be split by prefix. |

A hand-written order of `Prefix` made a B-tree search 30% faster for IPv6, but slower for IPv4, so it was dropped.
