# Suspected bugs of the services that did not show

A model tried these on a testnet of 16 nodes in four regions, once each.

| Suspect | Trial | Result |
| --- | --- | --- |
| Honest relays fill the transfer slots after a collection | 24 empty relays and 6 exports fetched 200,000 routes from one node at once | All exports succeeded within 4.5 s, and all relays within 6.7 s. |
| Reads in a cut region time out (F24) | 40 reads each: after the cut, with three of its four nodes paused, and with the client paused for 0.3 s | All succeeded. |
| | 40 reads with the client paused for 3 s | 6 exited with `unavailable`, since the pause exceeded a read's 2.5 s. That fits the original case, at a load average above 90. |

Another model repeated the transfers with 100,000 routes, behind a shared link of 2 Mbit/s to one node. All 24 relays had the table after 80 s. Two of three exports exited with 4,
after a connection timeout and a stalled transfer, and neither for lack of a slot. Alone on a link, an export of 400,000 routes succeeded at 1 and 2 Mbit/s.
At 0.3 and 0.1 Mbit/s, one of 100,000 routes exited with 4 after 9 s: by reading, it leaves a source that is slow for 3 s, and then reports its first failed search. That was not changed.
