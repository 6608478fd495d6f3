# A repeated `contact add` restores a replaced voucher

- **Found by:** A tester (a model), with the script `repeated-contact-add-restores-replaced-voucher`.
- **Symptom:** The source got the revoked voucher back, and could not write.
- **Cause:** An added link's voucher always replaced the stored one.
- **Fix:** A voucher that the contact has replaced is recorded under a hash, and is not adopted from a link again.
- **Cost:** A voucher that was replaced under 0.4.0 is not recorded.
- **Test:** `a_source_keeps_the_replaced_voucher_of_a_link_after_an_absence_and_after_adding_the_link_again`.
