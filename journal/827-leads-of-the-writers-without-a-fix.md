# Leads of the writers without a fix

A model examined these by reading only. None was reproduced, and nothing was built.

| Lead | Assessment |
| --- | --- |
| While all nodes' clocks stepped, a slow write outranked a later one (the history tester, once) | A writer keeps the nodes' time for up to 60 s, so two writers can differ by the step. The earlier write's version then lies in the future for the later one, which can outrank it only once it is decided. |
| Python calls waited up to 100 s beside a full table (the same tester, on a starved host) | Each batch bisects with up to ten refused requests in a row, and eight batches run at once. |
| Stream lines are slower in a filling table ([548](548-import-beyond-the-entry-limit.md)) | A request that the proposer drops is refused only after a commit, and a bisection needs several. That is the cost of the exact limit. It was not measured again. |
| A second copy of a delta in 2 of 24 runs ([596](596-a-delta-that-is-downloaded-many-times.md)) | A slow source and a silent one look the same until the answer comes, so the timeout is an estimate. An error costs one copy, and no wrong answer. |
