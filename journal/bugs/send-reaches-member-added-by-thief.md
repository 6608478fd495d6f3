# A send reaches the member that the administrator's thief has added

- **Found by:** A tester (a model), with the script `teams/send-reaches-member-added-by-thief`.
- **Symptom:** 130 s after the administrator's revocation, a member's `send` saved a copy for the thief's member.
- **Cause:** The revocation was checked at the submission, before the connection of the send had updated the log.
- **Fix:** Each seal of a copy checks the administrator's device, and looks it up if its status is unknown.
- **Cost:** That send exits with 3 instead of being refused. Its copies leave once the new list has arrived.
- **Test:** `no_copy_is_sealed_once_the_connection_of_its_send_has_revealed_that_the_administrator_is_revoked`.
