# withheld-messages-exceed-stranger-quota

- Found by: a model tester.
- Symptom: A stranger's texts to a deleted or unaccepted group were stored for 40 days, unseen and without a bound.
- Cause: Only chunks had a quota, and nothing told a deleted group from one whose invitation was late.
- Fix: They count against 4 MiB per stranger and 16 MiB in all. Those for an ended membership or a deleted group go at the end of a complete poll.
- Cost: a message beyond the quota is `missing` until its sender repeats it. Each poll reads the withheld messages.
- Test: `group_delivery::the_withheld_messages_of_a_stranger_are_pending_up_to_its_quota_and_missing_beyond`.
