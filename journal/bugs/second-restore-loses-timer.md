# A contact that is restored twice lacks the timer that it set in between (open)

- **Found by:** The model-based test of conversations, seed 86. Not shown on separate processes.
- **Symptom:** Bob restored a backup, set a timer, and restored that backup again. If Gusta fetched the second restore's notice, then
  the first one's, and then the timer, she listed the timer and Bob did not, so his next message had none.
- **Cause:** [The earlier fix](timer-is-sent-only-once.md) takes the restored stream that has arrived last for the current device's, and counts a
  timer in it as agreed.
- **Tried:** Sending each new timer back once to a contact that has ever been restored, for a token per change. That passed the test
  below, but seed 86 then failed with other steps: three restores of one end, and a retirement at the other. That failure is untraced, and it is
  unknown whether the change caused it, so the change was undone.
- **Test:** `a_contact_that_is_restored_twice_gets_back_its_timer_in_every_order_of_arrival` is expected to fail.
