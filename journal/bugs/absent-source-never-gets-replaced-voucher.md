# An absent source never gets a link's new voucher

- **Found by:** A tester (a model), with the script `absent-source-never-gets-replaced-voucher`.
- **Symptom:** The reply with the new voucher expired, and later replies arrived without it, so the source could not answer.
- **Cause:** The voucher was queued once. The source could not pay for the report that would have had it repeated.
- **Fix:** An instruction that has expired unconfirmed is due again with the next message.
- **Cost:** A token per reply to a source that has been silent for the retention period.
- **Test:** `a_source_keeps_the_replaced_voucher_of_a_link_after_an_absence_and_after_adding_the_link_again`.
