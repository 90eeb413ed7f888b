# K44: Bans outlasted a reinstallation

**Found by** the second audit (a model): a reinstalled node needed 58 s to vote. After four offenses it would need 10 minutes, in which a quorum that needs it commits nothing.

**Cause.** Each ban lasted four times as long as the one before.

**Wrong guess.** Entry 544 called a fix impossible, since whatever ends the ban of a reinstalled node would let a faulty one end its own. That holds, but it does not call for long bans.
A ban only bounds the work that invalid messages cause. A faulty node that wants to do harm for longer sends valid ones, and is never banned.

**Fix.** Every ban lasts 10 s.

**Cost.** A faulty node can make each peer reject an invalid message once per 10 s instead of once per 10 minutes.

**Test.** `vote_soon_after_reinstallation_despite_repeated_bans`.
