# A complete poll listed 256 of 600 pending messages

**Found by** a model tester, on real processes.

**Symptom.** The other 344 were never reported, as pending or as missing.

**Cause.** The list was truncated before it was recorded.

**Fix.** Up to 2,048 envelopes per address are recorded without their fragments. More make the poll incomplete.

**Test.** `pending_floods::reports_each_of_300_envelopes_as_pending_and_then_as_missing`.

**Cost.** Up to 2,048 stored records per address, in place of 256.
