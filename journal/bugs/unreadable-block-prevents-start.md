# One unreadable block prevented a start

A model tester found that a relay exited with "Input/output error" if one block of its slot file, a log or its cached
directory was unreadable.

**Cause.** Every scan returned the error of a whole batch.

**Fix.** A failed batch is read record by record. On Linux a partial write of an unreadable block fails too, so the test
also fails those writes. That showed that a bad last block kept the slot file from growing, and that a bad block of the
index file failed every commit. Both are fixed.

**Tests.** `starts_stores_and_expires_with_a_bad_block_at_any_offset` and
`a_bad_block_of_the_index_file_fails_no_commit`. Both failed without the fix.

**Cost.** A failed batch takes one read per record.
