# Whose clock is wrong at a relay's start

**Problem.** In the audit, a relay restarted beside a node whose clock was an hour ahead, and overstated its age by that hour until its second view ([1540](1540-an-audit-of-the-remaining-promises.md)).
It took the clock of the last upstream that had answered. That also understated the age if this one upstream shared a slow clock with the relay.

## No rule is right beside one upstream

| | The relay's clock | The upstream's clock | The view's age |
| --- | --- | --- | --- |
| The upstream has been cut off for an hour | An hour slow | Right | An hour |
| The upstream's clock has stepped | Right | An hour fast | Zero |

Both give the relay the same certificate and the same two clock readings. A rule that is right in one case is wrong in the other, so only a third clock can decide.

| Option | Assessment; only the last was built |
| --- | --- |
| The upstream reports how long it has held the view, by its monotonic clock | Never too high, but too low once that upstream has restarted too |
| Trust a system clock that the timestamps confirmed in the previous run | A host without a battery restores its last saved time, and would understate the age by its downtime. |
| Store the monotonic time with the boot id | Exact, but not across a reboot, which is when clocks go wrong |
| Count a lead only if f + 1 nodes show it | An isolated region has 15 nodes, and f is 39. |
| **The median of the upstreams that have answered** | A search goes on while that median is over 1 s ahead of both the system clock and the view. A slow relay of a healthy cluster asks no further node, since the view confirms the median. |

The median is published when the search ends, so the first answer alone is never visible beside later ones.

**Wrong first version:** the relay's own clock voted too. One upstream that shared its slow clock then outvoted a right one. Now a tie takes the later time, since the relay is not ready before its second view anyway, and a low age misleads.

**Left open.** If half of the upstreams that answer are fast, the age is too high. `ignore_fast_clock_of_only_reachable_upstream` is an expected failure, and P4b has its earlier wording again.
