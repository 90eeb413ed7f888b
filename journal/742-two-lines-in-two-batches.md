# Two lines in two batches

**Found by** repeated runs under load: `outrank_future_version_without_reading_it` once got `applied` for its first line, and expected `superseded`.

**Cause.** The test was wrong, as in entry 672. An announcement is superseded by the next line's withdrawal only if both are in flight together. Otherwise it is applied first.

**Fix.** The test forces both cases, each with its exact results: one batch of the library, and one line after the other. For two lines at once it accepts either.
Each case must end without a route. The product is unchanged.
