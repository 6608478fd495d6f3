# A retirement concealed a loss

**Found by** a model developer, by reading the code.

**Symptom.** A relay with a new store had nothing to hand over. It left every group, and with it went the only sign of its loss.

**Cause.** A completed hand-over ends a membership without a confirmation.

**Fix.** The hand-over of a group waits until the others have confirmed the loss or the departure.

**Cost.** In a group that cannot confirm, that is until its epoch expires.

**Test.** `a_relay_with_a_new_store_finishes_its_retirement_only_after_the_repair`.
