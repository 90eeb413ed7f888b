# A cluster file above 2 MiB left the nodes sealed

**Found by** the admin fixer (a model), from the code. A plan may have 3 MiB. With 90,000 revoked credentials, the nodes accepted the plan and the seal, and then refused the signed file. No rerun could resume writes.

**Cause.** The servers' bound on a message is 2 MiB outside the `Epochs` service, and `AddClusterFile` is outside it.

**Fix.** That method takes 4 MiB. Its bytes count toward the same memory limit as before.

**Test.** `deliver_cluster_file_of_nearly_maximum_size`.
