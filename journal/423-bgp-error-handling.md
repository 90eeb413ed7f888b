# Decoding UPDATE messages, and when stale routes go

Removing attributes and handing the rest to the library ([380](380-bgp-library.md)) lost information. The library dropped an IPv4 multicast prefix, so its withdrawal
looked like End-of-RIB. It failed on an IPv6 one, which reset the session. The last of two attributes won, and AS_PATH went unchecked over iBGP. Instead of a fourth
patch on the bytes, the gateway now decodes UPDATE messages itself, with the field decoder of the MRT importer. The library still encodes, and decodes the other messages.

RFC 4724 removes stale routes at once unless the returning peer has kept its forwarding state. BIRD and FRR do not claim that by default, so each lost connection would
withdraw the whole table and write it again. The gateway instead waits for the first announcements: until End-of-RIB, a pause of 8 s, or the grace period. BIRD has paused for 3 s before its last
marker ([381](381-bgp-ownership.md)). A NOTIFICATION in either direction withdraws at once, as the RFC says.

Running the manual's own code blocks found a fault in the first draft: `defined(gw)` did not exclude BIRD's static routes without a gateway, and those never reached the table.
