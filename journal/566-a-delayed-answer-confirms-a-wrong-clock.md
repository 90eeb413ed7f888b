# A delayed answer confirmed a wrong clock (K66)

**Found by** the history tester (a model). After 1.2 s of packet loss, a stream returned to its clock, which was 1.8 s behind.

**Cause.** An answer confirms every time within its round trip, and the local clock was tried before the corrected one.

**Fix.** The previous result is tried first. A comparison that took over 500 ms is repeated once, and the faster one counts. Cost: that second call. Two delayed
answers in a row can still confirm a wrong clock at a process's start. Refusing them would stop all writes over slow links.

**Tests.** `confirm_no_wrong_clock_by_delayed_answer`.
