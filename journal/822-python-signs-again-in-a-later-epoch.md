# Python signed a write again in too late an epoch

**Found by** the operations tester (a model). A call spanned two epoch changes, and restored a route whose withdrawal was applied between them.

**Cause.** The receipt showed no later write in its own epoch, but the new request took the newest epoch that the client knew.

**Fix.** It takes the receipt's epoch, as in Rust. Its own receipt then decides about the next one. No cost.

**Test.** `test_write_is_signed_again_only_for_epoch_of_its_receipt`.
