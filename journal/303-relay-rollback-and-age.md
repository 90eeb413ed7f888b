# A relay's rollback and age

**Problem.** A relay whose log had lost its end went back 17 views and was ready. With a clock 60 s slow, a relay that was cut off reported age 0. The options were reasoned about.

A shortened log looks like a torn write, so the height must be kept elsewhere. Syncing a second file would double the syncs per view. The file is instead written after the log's sync and never synced:
after a power loss it is lower, which is safe. An old copy of the whole directory cannot be detected at all. Refusing to serve would break a restart during a cut, so the relay serves, and is not ready
until a view arrives that was proposed after its start. The price is that an intact relay that restarts during a cut is not ready either, whatever its `--max-age-ms`.

Time since the last view alone would be reset by a source that delivers old views slowly. The relay instead keeps a lower bound of the cluster's time, from every timestamp and its monotonic clock.
A plain maximum would keep a faulty proposer's 500 ms and all clock drift forever, so the bound decays by 0.1%.

**Left open.** A relay with a slow clock that starts beside a source that is cut off, and whose last view is about as old as the clock is slow, is ready for at most `--max-age-ms`.
