# Which part of a BGP library to use

The gateway needs a session state machine and a message codec. The candidates were `netgauze-bgp-speaker` 0.13, its codec `netgauze-bgp-pkt`, and `routecore` 0.7.

The first guess was the whole speaker. Reading its source ruled it out; none of this was run:

- `handle_update_message` demands ORIGIN and AS_PATH of every UPDATE but End-of-RIB. A plain withdrawal has neither, so it would end the session.
- Its controller uses unbounded channels in both directions, and does not read while a write blocks. A full-table export needs the opposite.

So the gateway uses the codec, with its own handshake and timers. It either connects or listens, which removes collision detection, the largest part of the state
machine. `routecore` was not tried.

The codec parses every attribute. Its strict mode refuses a message for one bad optional attribute, even a partial Only-to-Customer, which routers pass on from
any network. Its lenient mode skips a bad attribute by a rule for each kind of error, which we could not confirm by reading. The gateway instead removes the
attributes that it does not use, and parses the rest strictly. If that fails it parses only the prefixes, which makes the message a withdrawal (RFC 7606).
