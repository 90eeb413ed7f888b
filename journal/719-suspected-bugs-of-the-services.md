# Suspected bugs of the services that did not show

A model tried these on a testnet of 16 nodes in four regions, once each.

| Suspect | Trial | Result |
| --- | --- | --- |
| Honest relays fill the transfer slots after a collection | 24 empty relays and 6 exports fetched 200,000 routes from one node at once | All exports succeeded within 4.5 s, and all relays within 6.7 s. Slow links were not tried. |
| Reads in a cut region time out (F24) | 40 reads each: after the cut, with three of its four nodes paused, and with the client paused for 0.3 s | All succeeded. |
| | 40 reads with the client paused for 3 s | 6 exited with `unavailable`, since the pause exceeded a read's 2.5 s. That fits the original case, at a load average above 90. |
