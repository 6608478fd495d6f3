# A late report keeps a recovered member's revoked route in the list

- **Found by:** The model-based test of conversations, seed 438. Not shown on separate processes.
- **Symptom:** Bob recovered from a backup that had an unsent report. The members that he had not named never got his new route, so their messages to him stayed `pending`.
- **Cause:** A report's route replaced the permitted one, whatever its rank, if it had the certificate that the administrator knew. That rule is for a rival successor of
  generation 0. She updates that certificate only after the poll, so the older report won if it was opened second.
- **Fix:** The rule applies only to another identity's route.
- **Cost:** None.
- **Test:** `a_report_from_before_a_recovery_does_not_keep_the_revoked_route_listed`.
