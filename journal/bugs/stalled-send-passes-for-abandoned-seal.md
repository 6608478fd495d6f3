# A stalled send passed for an abandoned seal

- **Found by:** A model reviewer, from the code.
- **Symptom:** A send stalls with two fragments and then completes. Its three new holders leave before the next scan, and the group confirms their repair. Once the first two leave as well, a poll is complete without the message.
- **Cause:** The first two holders had marked the envelope as an abandoned seal, and only a scan that saw k indexes removed the mark.
- **Fix:** Only the sender knows that the seal is complete. If an envelope had fewer than k acknowledgements for 5 s, the sender discards those at the k-th and puts their fragments again. A repeated put removes the mark, and counts like a new fragment for the scans that are running.
- **Cost:** Up to k − 1 puts and a round trip for such a send. An early holder that has become silent must now be replaced.
- **What stays:** The removal is durable after the next maintenance, within a second, and a sender that is killed between the k-th acknowledgement and those puts may omit them. Either must coincide with the departures. So must an envelope that stalled with k or more indexes, of which a departure left fewer than k.
- **Tests:** `a_stalled_seal_is_not_abandoned_after_its_sender_has_repeated_the_puts`, `a_stalled_send_puts_its_first_fragments_again`.
