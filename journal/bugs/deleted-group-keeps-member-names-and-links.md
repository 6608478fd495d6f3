# deleted-group-keeps-member-names-and-links

- Found by: a model tester.
- Symptom: After `group delete` and `contact remove`, a backup still had a member's name and link.
- Cause: The sent member lists stayed until their recipients confirmed them.
- Fix: `group delete` erases them, and an update that ends a membership has no name of the group.
- Cost: it reads all unlisted messages once.
- Test: `group_delivery::deleting_a_group_erases_the_member_lists_that_were_sent`.
