# `receive --follow` omits what `group accept` releases

- **Found by:** A model tester, on real processes.
- **Symptom:** A running follower printed the administrator's earlier messages only when it exited.
- **Cause:** `group accept` retained them, but a follower printed only its own process's deliveries.
- **Fix:** The scan of [the follower beside a daemon](follow-beside-daemon-omits-messages.md).
- **Cost:** See there.
- **Test:** `a_follower_prints_the_messages_that_another_command_releases`.
