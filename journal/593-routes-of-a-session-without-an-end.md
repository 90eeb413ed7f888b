# Routes of a session without a recorded end (K93)

**Found by** the client tester (a model). In a synthetic file that showed a new session's start but not the old one's end, the old session's routes were imported.

**Cause.** Only a transition out of Established ended a session.

**Fix.** A transition into Established does too, in MRT and `bgpdump -m`. Files that record each end read as before.

**Test.** `discard_announcements_when_next_session_starts` and its `bgpdump` counterpart failed before the fix.
