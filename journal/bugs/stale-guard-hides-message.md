# A guard with an old directory hid a message

**Found by** a model tester, on real processes.

**Symptom.** `receive` exited with 0 without a message that a new issuer had paid for.

**Cause.** A relay whose fragments had an unknown issuer key counted as fully listed.

**Fix.** It no longer counts, and the client asks two other guards for a newer directory. One liar cannot make a poll incomplete that way.

**Test.** `possible_holders::a_poll_is_incomplete_if_its_directory_lacks_the_issuer_key_of_a_message`.

**Cost.** Directory requests to two more guards.
