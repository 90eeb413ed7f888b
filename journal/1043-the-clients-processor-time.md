# The client's processor time

**Problem.** A request of one update cost its client 225 µs. The aim was 60.

`cargo run --release -p curlew-client --example write_benchmark` measures it. These are single runs on 4 nodes, on a host with a load average of 90 to 150, so caches were cold.

| Load | µs per receipt | Of that, in the kernel | Context switches |
| --- | --- | --- | --- |
| One client, 10,000 requests/s | 84 | 13 | 0.33 |
| 150 clients with their own streams, 20 requests/s each | 268 and 312 | 65 and 139 | 0.6 |

The second load's profile is flat: the kernel 24%, certificates 15%, signing 14%, the allocator 8%, the dispatcher 7%, tokio and futures 10%, h2, tonic and TLS 8%.

**Changed.** A submission no longer lists a directory and reads the height file before it starts, but uses a value of the last second. Clients of one `Connector` share their streams, so a process
with many operators gets the first row. Neither gain was measured by itself.

**What stands in the way.** With one request per message, each costs a write, a read, wake-ups, and four calls that store its height. A process of its own also verifies one certificate per receipt, which takes
1.1 ms: the benchmark's clients share that work. So 60 µs needs shared streams. The next steps there are a faster signer, another allocator, and no queue for a request that has credit.
