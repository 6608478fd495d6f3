# Open: removing a contact loses changes of a group

- **Found by:** A tester (a model), on real processes.
- **Symptom:** A member accepts offline and removes the administrator's contact. It stays `invited` there, and gets no other member's messages. And a member whose contact the administrator removes without a block stays `member`: its next message is `saved` and shown to nobody, and only the answer to that tells it.
- **Cause, by reading:** The removal deletes the unsent acceptance, whose hash `take_report` has recorded. And it ends the memberships only after it has deleted the conversation.
- **Fix:** Not tried. The removal could call `forget_report`, and end the memberships first.
- **Tests:** `an_offline_acceptance_outlasts_the_removal_of_the_administrators_contact` and `a_member_is_told_when_the_administrator_removes_its_contact_without_a_block`, both expected to fail.

## An ending that expires

The same tester found that a removal or a leave is never repeated if it expires after the contact was removed or blocked. Its conversation is deleted once it is saved, and a stranger
gets only one ending. No fix was tried. `an_expired_removal_is_repeated_after_the_removal_of_the_contact` is expected to fail.
