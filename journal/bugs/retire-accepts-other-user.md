# `relay retire` accepts another user

- **Found by:** A model tester, on real processes.
- **Symptom:** Root retired the relay of uid 1000, and left a file of its own.
- **Cause:** The command did not call `check_node_owner`.
- **Fix:** It does.
- **Cost:** None.
- **Test:** `no_command_writes_to_the_directory_of_another_users_node`.
