# A clock that is set forward erases disappearing messages

- **Found by:** A model developer, while writing [checked time](../checked-time.md).
- **Symptom:** After the clock was set a day forward, `history` erased a message whose timer had an hour left.
- **Cause:** A new process could not tell a step of the clock from time that had passed.
- **Fix:** The store keeps one checked time with the [time since boot](../checked-time.md#the-boot-clock), which limits every later erasure of that boot.
- **Cost:** One local record, and a read of it before each erasure. After the pause of a virtual machine, an erasure without a network is late by that pause.
- **Test:** `a_clock_that_is_set_forward_erases_nothing_before_a_guard_is_asked`.
- **After a reboot,** and on systems other than Linux and Android, a call that asks no guard now [only hides](../checked-time.md#without-the-boot-clock) such a message: `a_clock_that_is_set_forward_at_a_reboot_erases_nothing_before_a_guard_is_asked`, `a_message_that_is_hidden_after_a_reboot_is_erased_without_a_network`.
- **Open:** `a_clock_that_is_set_forward_at_a_reboot_erases_nothing_without_a_network`.
