# Two contacts that have both recovered wait for each other

- **Found by:** A model tester.
- **Symptom:** Their messages stayed `pending`, and the reason told each to wait for the other's announcement.
- **Cause:** Each has only the other's revoked link, to which nothing is sealed: its thief would get the new one.
- **Fix:** The reason says to exchange links. One of the two suffices.
- **Test:** `two_contacts_that_have_both_recovered_are_told_to_exchange_links`.
- **Open:** `two_contacts_that_have_both_recovered_reach_each_other`. It needs a key of the next generation that contacts know in advance and the thief lacks. That was not tried.
