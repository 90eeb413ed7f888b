# K37: A hung signer kept all nodes sealed

**Found by** the recovery tester (a model). With two of three signatures present, the command still waited after 45 s.

**Cause.** The coordinator waited for every signer without a timeout, and any failure ended the run.

**Fix.** A signer gets `--timeout-s`, or 1 s more once the thresholds are met. It is then killed and named. A failure matters only if a threshold is missed.

**Cost.** A signer that needs over `--timeout-s`, 60 s by default, needs a higher value.

**Test.** `continue_without_hung_signer_beyond_threshold`.
