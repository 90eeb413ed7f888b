# Faults at full size, and a power loss

**Question.** Does every update with a receipt survive a region's cut of five minutes, 39 faulty nodes and a power loss on all machines, at Peak with 120 nodes? And what are the figures of the
main cases with the measured Δ's new limit and the tick of 25 ms? One machine cannot run that.
