# A dialog selects a contact by its name

- **Found by:** A model developer, while fixing [the same fault for texts](app-sends-text-to-another-contact-after-rename.md).
- **Symptom:** Select Carol as a new member of a group. Before submitting, run `contact rename Carol Caroline` and `contact rename Dave Carol`. The former Dave is invited.
- **Cause:** `group.create`, `group.add`, `group.remove` and the checklists of a restore or a recovery pass the contacts' names from when the dialog opened.
- **Fix:** The dialogs keep the contacts' ids, which the program resolves in one function when the call arrives.
- **Cost:** One more read for each selected contact.
- **Test:** In `groups.test.js`, "invites the selected contact after another has taken over its name", which failed before.
