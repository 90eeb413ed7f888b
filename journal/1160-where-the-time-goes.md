# Where the time goes at full size

**Question.** One machine cannot run 120 nodes at Peak: they need about 100 cores. Do lanes, the new client and the new relay feeds hold at 120 nodes with 40,080 subscribers, beside a table rewrite and
through a paused proposer? Where does the time go there, compared with release 0.4.0 on the same machines?
