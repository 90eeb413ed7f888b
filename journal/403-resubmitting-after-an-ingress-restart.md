# 403: Resubmitting after an ingress restart

**Problem.** Seed 93843 failed with "no receipt from process 2 within 30s, last reply None", in a cluster whose seven nodes all voted at one height.
An ingress refuses an undecided request after 3 s, so the missing refusal suggested a request lost in the mempool. That guess was wrong.

**Cause.** Node 2 admitted the request at 26.998 s. At 29.340 s it would have cold started from a damaged disk, as faulty node f + 1, so the simulator restarted it
with its undamaged disk. That discards the ingress's requests. `commit_request` retried only after a refusal, and so waited for a process that no longer existed.
A real client observes a closed connection. No protocol rule is wrong.

| Option | Assessment |
| --- | --- |
| Retry after a timeout | Would hide an ingress that runs but never answers |
| **Retry when the ingress's `start_count` changes** | Models the closed connection. The deadline is unchanged. |

`resubmit_request_when_ingress_restarts_at_cold_start` reproduces the failure with four nodes, and passes with the change.
