# A closed epoch lost the message of returned holders

**Found by** a model tester, on real processes.

**Symptom.** Two holders were restored, two were unreachable during one poll, and one was down. All five indexes came back, and every
later `receive` exited with 0 without the message.

**Cause.** A closed address opened again only if k members that had been *inactive* returned. Active members without a response were forgotten.

**Fix.** A closed address stores every member without a final response, opens again once k have been active, and is relisted twice.

**Cost.** See [absent holders](../absent-holders.md).

**Test.** `a_closed_epoch_opens_again_when_silent_and_returned_members_are_three`, `a_message_that_is_repaired_onto_members_that_were_read_is_delivered_before_it_expires`.
