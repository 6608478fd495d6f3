# history-clear-after-restore-loses-long-message

- Found by: a model tester.
- Symptom: After a backup within a long message, a restore and `history clear`, that message stayed `pending`.
- Cause: The backup had the acknowledgements of its parts, but not the records that withhold them and let the parts be opened again.
- Fix: A backup includes those records.
- Test: `long_messages::a_restored_backup_still_withholds_the_parts_of_an_incomplete_message`, which failed without the fix.
- Cost: A backup also contains the records of withheld parts.
