# A queued confirmation delays a move notice

- **Found by:** A model tester, on real processes.
- **Symptom:** A daemon that owed confirmations told 0 of 3 contacts of a retirement within 45 s.
- **Cause:** The notice joined the confirmation's record, whose task slept for the old delay of up to 10 minutes.
- **Fix:** A task starts only for a record that is due within 6 s, and each scan reads the due times anew.
- **Cost:** None.
- **Test:** `a_follower_sends_a_move_notice_at_once_although_a_delayed_confirmation_has_its_record`.
