# One unreadable block lost a whole claim

A model tester found that 60 receipts earned 25 units after one block of a receipt log returned EIO.

**Cause.** The error of one batch failed the construction of the trie in every pass.

**Fix.** The per-record reads of [unreadable-block-prevents-start](unreadable-block-prevents-start.md). A copy without
any readable receipt is made again in the next pass.

**Test.** `starts_stores_and_expires_with_a_bad_block_at_any_offset` reads the receipts with each block of their log
unreadable.

**Cost.** None known beyond the shared changes of format in the changelog. Not measured separately.
