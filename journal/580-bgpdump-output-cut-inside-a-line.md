# `bgpdump -m` output that is cut inside a line (K80)

**Found by** the client tester (a model). `--replace` accepted such a file, withdrew the routes after the cut and exited with 0.

**Cause.** The reader required 12 of 15 fields and ignored the line ending. A cut `W` line could even name a shorter prefix.

**Fix.** A line without a line ending must end in a field that cannot have been shortened. The cost is that a complete last `W` line needs its line ending.

**Test.** `refuse_bgpdump_output_that_is_cut_inside_any_line` tries every cut, and failed before the fix.
