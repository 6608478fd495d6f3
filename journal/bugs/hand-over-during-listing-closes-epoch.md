# A hand-over during a listing closed the epoch

**Found by** a model tester, on real processes.

**Symptom.** Holders retired while a backlog was being fetched. `receive` exited with 0, and the rest was never delivered.

**Cause.** Between its erasure and its exit, a relay gave empty final pages. The new holders had given theirs before the hand-over.

**Fix.** From its erasure on, a relay ends every listing with a refusal.

**Cost.** Until the directory shows its hand-over, polls count the relay as silent.

**Tests.** `refuses_fetches_after_its_hand_over`.
