# A contact that is restored twice lacks the timer that it set in between

- **Found by:** The model-based test of conversations, seed 86. Not shown on separate processes.
- **Symptom:** Bob restored a backup, set a timer, and restored that backup again. If Gusta fetched the second restore's notice, then
  the first one's, and then the timer, she listed the timer and Bob did not, so his next message had none.
- **Cause:** [The earlier fix](timer-is-sent-only-once.md) takes the restored stream that has arrived last for the current device's, and counts a
  timer in it as agreed.
- **Fix:** Once a contact has had two restored streams, no order of arrival shows which is current, so each timer that it sets is sent back once. An earlier
  attempt did that after the first restore, and was undone because seed 86 still failed. That had a second cause: a restore did not make the timer due while
  its repeat was queued, and a late confirmation of the former device then cancelled the repeat. Only a queued first send counts now.
- **Cost:** One token per change of the timer by such a contact.
- **Test:** `a_contact_that_is_restored_twice_gets_back_its_timer_in_every_order_of_arrival`,
  `a_late_confirmation_of_the_former_device_does_not_cancel_the_timer_of_a_restored_contact`, and the check `timer` of the model.
