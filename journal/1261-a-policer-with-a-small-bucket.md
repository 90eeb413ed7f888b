# A policer with a small bucket

**Problem.** `back_off_behind_policer` failed in 0.7% of its runs (entry 1061). QUIC's random numbers were the suspect.

They only exposed the product's lack of margin. In 400 runs at 2 Mbit/s with a bucket of 50 ms, the median run used 78% of the rate, and the test requires 75%. That bucket holds ten datagrams, which is also
QUIC's smallest burst. So packets are lost below the rate, the window falls to what the last two rounds delivered, and the next rounds deliver less still.

Each row has 100 runs of that case, and 4 to 6 of the case with 30 connections. "Bursts" is the loss in `remember_policer_between_bursts_and_regain_full_rate_without_it`, over 32 runs.

| Rounds in the estimate | Excess loss, datagrams | Growth per round | Limit on a policed path | Rate used: lowest; median | Highest loss of 30 connections (limit 25%) | Bursts: median; highest (limit 33%) |
| --- | --- | --- | --- | --- | --- | --- |
| 2, as before | 8 | 4% | 1.5 | 73; 78% | 20% | 24; 25% |
| 4 | 8 | 4% | 1.5 | 78; 81% | 24% | |
| 10 | 8 | 4% | 1.5 | 79; 82% | 29% | |
| 2 | 16 | 4% | 1.5 | 77; 80% | 21% | |
| 4 | 12 | 3% | 1.5 | 78; 81% | 22% | 32; 34% |
| 4 | 12 | 3% | 1.25 | 78; 82% | 22% | 25; 27% |
| **3** | **12** | **3%** | **1.3** | **78; 81%** | **21%** | **22; 24%** |

We first chose the fifth row, and 60 runs of all path tests then showed that it only moved the failure to the other test. The test is unchanged, and with the last row both passed 1,000 runs of 1,000.

The last row also copes better with random loss. Of 508 KB/s offered, 10%, 15% and 20% loss leave 505, 219 and 102 KB/s, instead of 462, 173 and 76 (medians of five runs).

Four real nodes behind nftables policers of 2 Mbit/s lose as much as before during an import. On a loaded machine, 13 runs lost 23 to 36% of their bytes (median 29%), and eight runs of the old code 25 to 36% (27%).
So that check's limit of a third has no margin there, with either code.
