# A penalty for an honest source at an epoch change

**Found** by the relay tester (a model). A relay that reached only its upstream relay stopped following for almost 10 minutes.

**Cause.** The first certificate of a new epoch on an open subscription counted as invalid data. Each search then asked the 16 sources whose penalties ended first, which never included that one.

**Fix.** A follower fetches the cluster files from the source of such a certificate, and subscribes again, since the new file decides whether its table is still a valid base. The source is invalid only if it says that it has no such file. A fetch that fails, in a search too, is an ordinary failure. Consecutive failed searches ask all sources in turn. A liar that fails the fetch gets 20 s instead of 10 minutes, as it could by refusing any call.

**Tests.** `fetch_cluster_file_when_subscription_enters_next_epoch`, `retry_penalized_source_behind_many_unreachable_sources`.
