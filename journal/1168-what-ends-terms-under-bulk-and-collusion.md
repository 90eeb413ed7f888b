# What ends terms under Bulk and collusion

**Question.** At full size, Bulk and `collude` became worse between entries 1166 and 1167. Was that the limit on the measured Δ, the timers, the striping of large requests, or the hosts?
And which rule stops the chain of failed terms? One machine cannot run 120 nodes at Peak, and the simulator passes Bulk.

The set-up is that of entry 1160. The code is `28b502e1` with the switches of `190bb2ee` and `75768f54`, and every node logged its Δ, service rate and complaint twice a second. The median machine had 1 to 4% steal, and the worst 15 to 56%.
Each row is one run, and none violated P1 to P4. Two more runs are void, because two of our scripts shared a directory.

**Wrong guess:** that the limit or the timers were the cause. Most nodes had a Δ near 100 ms throughout. We did not run either change alone, since the logs showed two other causes.

## The congestion rule

One poll with congestion lowered a node's service rate to 1/64 of the peak, and it needed six seconds to return. Under Bulk, the proposer fell from 7,195 to 40 kB/s within half a second. It then took no forwards,
all requests entered the lanes, and the term ended. Under `collude`, most honest nodes did the same: one peer with a full link and one late batch were enough, and the low rate made the next batch late.

Simulated `slow-links` with 16 nodes and 38% steal shows what a gentler rule costs:

| The rate | Seeds | Median window ms | Median p99 of the last 2 s, ms | Failed updates |
| --- | --- | --- | --- | --- |
| Falls at once, and doubles each second | 7 | 4,992 | 3,006 | 1,911 |
| Halves per 100 ms of congestion | 3 | 8,220 | 2,350 | 67 |
| Halves per 50 ms | 3 | 8,418 | 2,908 | 207 |
| Halves per 50 ms, and doubles per 0.5 s | 7 | 6,248 | 1,152 | 1 |
| Halves per poll of 25 ms | 7 | 3,970 | 2,078 | 0 |
| **Halves per poll, and doubles per 0.5 s** | 7 | 3,080 | 1,020 | 0 |

From the second row on, an owner counts as congested only if its full links keep a batch from a quorum. `slow-links` still misses 2 s in every row.

## Bulk, with 40,080 subscribers

| Variant | Window outside the rewrite's region, ms | Term changes |
| --- | --- | --- |
| As it was | 1,878 | 1 |
| Large requests are not striped | 1,902 | 1 |
| Δ is 250 ms on a saturated node | 1,865 | 1 |
| A gentler congestion rule (50 ms), and a lane is overdue 1 s later under overload | 1,959 | 1 |
| The chosen congestion rule | 1,401 | 1 |
| **That, and one reader thread per node instead of four** | 555 | 0 |
| The same, and the later overdue timer | 645 | 0 |
| Four reader threads at nice 10, and 20 releases per second | 762 | 0 |

No update failed. The rate no longer collapsed, but that alone saved no term: the proposer's verification competed with twelve reader threads on its machine, and its headroom was 1.0 to 1.2. Entry 1640 has that change.

## `collude`, without subscribers

| Variant | Window ms | Failed updates | Term changes |
| --- | --- | --- | --- |
| As it was | Over 10 s | 20,922 | 6 |
| Δ is 250 ms on a saturated node | 2,597 | 0 | 1 |
| Δ doubles for 3 s after a term change | 3,836 | 9 | 1 |
| A gentler congestion rule (50 ms), and the later overdue timer | 3,903 | 0 | 2 |
| The chosen congestion rule from here on. The later timer, a flood leaves the peak free, and admission keeps its headroom. | 9,896 | 7,582 | 5 |
| The later timer, and a flood leaves the peak free | Over 10 s | 15,216 | 9 |
| Δ grows by 150% for 3 s after each term change | 7,668 | 848 | 5 |
| Δ is 250 ms from a term change to the flood's end, two runs | 3,174; 3,254 | 0; 0 | 1; 1 |
| **The same, but the throttle keeps the measured Δ,** two runs | 9,421; 3,295 | 1,708; 0 | 5; 2 |

The machines were half idle. An honest successor inherits 1.3 s of requests, their hedges, 5 MB of different pending batches and the flood, and has up to 68 full links. Its keep-alives and proposals come late,
so it loses its term after 1.4 to 2.6 s, and the next one inherits more. With Δ raised for the whole flood, one of five runs failed updates. With no raise, three of four did.

A raise that ends after 3 s made the backlog overdue at that moment. And where the throttle's timeout grew with Δ, all three runs with a lasting raise had a second peak of 2.5 to 3.7 s after ten seconds, once the flood had grown. The throttle therefore keeps the measured Δ,
although the two pairs of runs do not show that to be better.

**The cost.** A second faulty proposer gains time: two colluding ones in a row took 2,748 ms in the simulator's test at a low load, which passed before (`06b1483d`). So Δ rises only if the other operators have also reached half of the peak.
A faulty proposer can fake that rate with its proposals, if an operator colludes.

**What stands in the way of 2 s.** Over a second passes before an honest proposer has the role, and it then sends the whole backlog to up to three aggregators per region. Entry 1402 has the attempts on that.
