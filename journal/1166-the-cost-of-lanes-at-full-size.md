# The cost of lanes at full size

**Question.** With 40,080 subscribers, the p99 at Peak is twice that without them, and some runs collapse (entry 1165). How much of that is due to reports and lane batches, how much to the
priorities of the processes on a host, and how much to the timers? The simulator has not predicted these hosts, and one machine cannot run 120 nodes at Peak.
