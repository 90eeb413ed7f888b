# A fixed end of the backlog

**Problem.** After all nodes restart, requests of the first 1.5 s took up to 4.8 s. Only the last second's requests passed the outage's backlog (entry 482). So one that waited a second for credit joined it, and got an eighth of the capacity.

The backlog now ends at a fixed version. That moves only when the requests after it span 2.5 s themselves. The simulator's windows from the restart or heal, in ms:

| The backlog ends | `kill-all`, 64 nodes at Peak | 16 nodes at Peak, with retries | 8 nodes at a fifth of it, three seeds | `partition-half`, the same |
| --- | --- | --- | --- | --- |
| 1 s before the newest request, sliding | 4,626 | 5,506 | 2,352; 2,188; 2,010 | 1,538; 1,592; 1,592 |
| **1 s before it, fixed** | **3,916** | **4,506** | 2,366; 2,176; 1,978 | 1,498; 1,604; 1,576 |
| 1.5 s, fixed | | 5,420 | 2,376; 2,254; 2,094 | 1,656; 1,628; 1,596 |
| 2 s, fixed | 4,538 | | | |

The first two columns are one seed each. We expected an earlier end to be better, but at 2 s clients sent over twice the copies, and nodes refused over twice the requests.
The promise of 2 s is still missed. At 64 nodes the first receipt comes a second after the restart, and the requests of that second are then already part of the backlog.
