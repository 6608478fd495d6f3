# A correction of the clock during a poll erases withheld messages

- **Found by:** A tester (a model), with the script `clock-correction-during-wait-erases-group-messages`.
- **Symptom:** An invitee's withheld group message was erased, and never repeated.
- **Cause:** A poll that any relay had answered was taken to have a corrected clock until its end.
- **Fix:** The conclusions of a poll need a `CheckedTime`, which a jump of the clock ends.
- **Cost:** None.
- **Test:** `a_correction_during_the_wait_of_a_poll_erases_no_withheld_message`.

One of 17 runs of the script after the fix ended early, because its second `receive` was incomplete. The machine was busy, and the script had not kept that command's output, so the cause is unknown.
