# restore-reports-false-removals

- Found by: a model tester.
- Symptom: With over 21 members, the administrator's restore told each that up to 20 others were removed.
- Cause: The first part of the new era's list replaced the old one.
- Fix: Each part has its index and their number, and the old entries are dropped only with the last.
- Cost: 11 bytes per part. A member's copies wait while a part is outstanding.
- Test: `group_restores::a_list_that_arrives_in_parts_reports_no_removal_and_loses_no_recipient`.
