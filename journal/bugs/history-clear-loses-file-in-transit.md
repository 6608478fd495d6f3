# `history clear` or `contact remove` lost a file in transit

- **Found by:** A model tester, at f4fde224.
- **Symptom:** The sender had the file as `confirmed`, `resend` refused, and the recipient had 255 of 257 chunks for good.
- **Cause:** The erased chunks stayed acknowledged and recorded as delivered.
- **Fix:** A part of a file is a duplicate only while the receiving identity has it, or has completed the file. A `resend` sends every chunk, and gives a confirmed one a new number.
- **Cost:** A `resend` pays for the whole file. Nothing starts it automatically.
- **Test:** `one_resend_completes_a_file_of_which_the_recipient_has_erased_acknowledged_chunks`, and the seeded `a_saved_file_arrives_once_and_after_an_erasure_needs_at_most_one_resend`.
