# Packets and wake-ups per small message

**Problem.** 120 nodes exchange 14,280 heartbeats a second, and may share one machine. On an idle 16-node cluster, each node's mesh thread used 11.5 to 13 ms of CPU time a second
for about 60 messages in each direction, and was scheduled 190 to 200 times. An isolated message wakes a mesh thread four times: to send it, to receive it, for the delayed
acknowledgment, and to receive that.

All figures are from development builds on a shared virtual machine with a load average of 3 to 60. The counts are more reliable than the times.

From the start: one thread without tasks or channels per connection, no MTU discovery, no keep-alive while heartbeats flow, and stream credit once per 48 messages. These were not measured separately.

| Change | Workload | Without | With |
| --- | --- | --- | --- |
| Acknowledge every 32 packets instead of every 2 | 100 messages/s each way on one link | 1.21 datagrams per message | 1.19 (both include 0.16 of probes to absent nodes) |
| | One 4 MiB message, CPU of both ends, one run | 55 ms | 41 ms |
| Send a delayed acknowledgment up to 20 ms early if the thread is awake anyway | 16 meshes, 120 single messages/s each | 3.9 to 4.0 wake-ups, 1.78 datagrams, 96 to 117 µs per message | 3.6 to 3.7, 1.95, 89 to 116 µs |
| | The same rate in broadcasts to 15 peers | 2.4 to 2.5 wake-ups, 1.87 datagrams, 90 to 102 µs | 1.6 to 1.7, 1.97, 67 to 79 µs |
| | The idle 16-node cluster | 187 to 203 wake-ups/s | 185 |

**Wrong guesses.** I expected sparse acknowledgments to matter for headers and votes, but each direction's messages already carry the other's acknowledgments. I expected early
acknowledgments to remove one wake-up in four; alone they remove a third of one, and cost a few more datagrams. They pay when messages are sent in groups, which is the largest gain here and is up to the protocol.

**Not tried.** Sending from the protocol thread would save the first wake-up, but puts a broadcast's 119 system calls and a lock that a flood contends on the commit path.
