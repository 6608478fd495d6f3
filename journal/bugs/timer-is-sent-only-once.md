# A timer is lost at one end

- **Found by:** A tester (a model), with the script `teams/recovery-drops-unfetched-timer` and
  `peer-reports-2/timer-ends-silently-after-contact-recovers`.
- **Symptom:** After a recovery, a restore, a block or a replaced link, one end listed a timer while the other's messages were kept.
- **Cause:** The setting counted as delivered once it was queued.
- **Fix:** `shared_values.rs` records which devices have agreed on it, and sends it again when either changes, when it was withdrawn, or when a
  message shows that the peer lacks it. Replaced vouchers use the same code.
- **Cost:** A token per conversation with a timer and such event, and one with the first message after the upgrade. What the peer writes before it has
  the setting again is kept.
- **Test:** `both_ends_agree_on_the_timer_again_after_either_has_lost_it`, `a_stranger_that_has_lost_the_timer_gets_it_only_with_the_next_reply`.
- **Afterwards:** the model-based test (seeds 23, 114 and 193) found that a restore could overtake the setting of the former device, which then counted as
  agreed. `a_restored_contact_gets_back_the_timer_that_its_restore_has_overtaken` shows it.
