# A full disk lost a whole claim

A model tester found that a relay earned nothing for 26 receipts if its disk was full from before the last one until the
end of the claim window. `/health` was 200.

**Cause.** A claim required a checkpoint, which needs space. Health observed no checkpoint.

**Fix.** The claim reads the log and then the journal. `/health` reports a failed checkpoint or maintenance run.

**Test.** `claims_the_receipts_that_a_full_disk_keeps_in_the_journal`.

**Cost.** None known beyond the shared changes of format in the changelog. Not measured separately.
