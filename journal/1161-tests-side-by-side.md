# Tests side by side

**Problem.** The test command took 31 minutes. `cargo test` runs one of 42 test programs at a time, and pytest followed with two workers. Most tests with a real cluster wait for its timers, while the simulator's use every core.

| Option | Result |
| --- | --- |
| One cargo-nextest run of everything, 24 tests at a time, on a machine that also compiled | 7 minutes without the build. A replay failed 790 updates, beside simulations at the same priority. |
| **Two nextest runs, pytest and clippy at once; computations and clippy at nice 19** | Chosen. 363 s after the build, for 1,195 Rust and 220 Python tests. 504 s in a fresh clone with its build, beside another run of the simulator's tests. |

The first run summed to about 7,000 s of tests: 2,900 s in those that start testnets, and 1,800 s in the simulator, the model check and catch-up's simulations.

nextest runs each test in its own process, so a mutex no longer limits the replays to one at a time. A test group limits them to three, and the other testnets to ten, about the 12 blocks of ports that exist.
Clippy has its own target directory, since it would otherwise wait for the build directory's lock.

**Limit.** Priorities order only this command's jobs. With a load average of 400 from other programs, four replays failed, since they require that no update fails.

**Wrong guess:** that priorities protect the replays. With the host taking a fifth of the time, two of five full runs each failed one replay of 16 nodes, the second with fewer tests beside it.
They now run after all other jobs, with their limits unchanged.

The audit grew to four loaded clusters at once. Beside the other real clusters, the package's builds and a further compilation, one of them had no quorum for seconds at a time, and confirmed no delivery in 120 s.
The Python tests now start after those two jobs, with their limits unchanged.
