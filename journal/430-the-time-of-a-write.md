# Where a writer takes the time from

## Problem

[311](311-undecided-writes.md) let a certificate's timestamp replace a clock that was over 1.5 s ahead of it. We assumed that a fresh read returns a recent certificate.
It returns the *newest* one, and during a stall that is old. On 4 nodes with correct clocks, an import that started in a stall signed with the time of the
stall's start and exited 0. An undecided write from over 2 s before the import then replaced its route. Only `add` and `withdraw` checked their receipt for this.
The Python client made no correction at all.

## Options

We compared these by argument, and built only the last.

| Option | Why not |
| --- | --- |
| Always the local clock | A clock that is 60 s fast makes its undecided write impossible to cancel for 60 s, which 311 had fixed. |
| Give every command the receipt check of `add` | An import would send its first window twice, and a stream could not tell whether an earlier or a later write had superseded it. |
| Wait for a certificate above a fresh one | It needs a quorum and up to 250 ms. The proposal may still be from before the stall, and a faulty proposer can backdate it. |
| Ask the nodes for their clocks | Needs a new field in `GetCertificate`. |

## Decision

A certificate proves only that a time has passed. The question "is my clock fast?" needs an answer from within a round trip, and only a node's clock gives it.

One node that agrees within 500 ms confirms the local clock. To mislead a writer that way, a faulty node needs a wrong local clock too, and must know its error.
Any disagreement goes to all nodes, and the median of the first quorum wins. So a correct clock costs one call, which `add` makes beside its read.

If clocks disagree and no quorum answers, nothing is signed. We considered the median of whoever answers, bounded by the last certificate. A single faulty node
could then set the time back to a stale certificate, which is the original fault.

The result is tied to the monotonic clock, so a step of the wall clock moves no queued change. A step, or 60 s, starts another comparison.

## Changed test

`take_version_from_certificate_that_contradicts_clock` asserted the faulty rule. Three tests replace it: a stale certificate sets no time, a quorum corrects
a clock by an hour in either direction against f lying nodes, and nothing is sent without that quorum.
