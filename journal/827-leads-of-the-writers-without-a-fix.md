# Leads of the writers without a fix

A model examined these by reading only. None was reproduced, and nothing was built. Two more leads were reproduced later: [921](921-a-step-of-all-clocks.md) and [922](922-python-writes-beside-a-full-table.md).

| Lead | Assessment |
| --- | --- |
| Stream lines are slower in a filling table ([548](548-import-beyond-the-entry-limit.md)) | A request that the proposer drops is refused only after a commit, and a bisection needs several. That is the cost of the exact limit. It was not measured again. |
| A second copy of a delta in 2 of 24 runs ([596](596-a-delta-that-is-downloaded-many-times.md)) | A slow source and a silent one look the same until the answer comes, so the timeout is an estimate. An error costs one copy, and no wrong answer. |
