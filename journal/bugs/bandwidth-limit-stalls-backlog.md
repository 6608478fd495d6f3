# A low bandwidth limit stalls a backlog of long messages (open)

- Found by: a model tester.
- Symptom: with relays limited to 256 KiB/s and four waiting messages of 60 kB, up to 12 `receive` commands in a row exited with 3 and delivered nothing. With the default limit again, all arrived.
- Probable cause, not traced: the parts of an unfinished message stay at the relays, and a poll resumes only from the first of the ranges that it lists at once. Each poll then fetches mostly the same parts before refusals end it.
- No fix was tried. One that remains is to store the progress of every range.
- Test: `polls_that_each_get_25_pages_add_up_to_four_long_messages` is expected to fail. With 45 pages per poll, three polls sufficed.
