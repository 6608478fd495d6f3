# Three delays that earlier runs left unexplained

A model's review of the journal listed them. The original records lack the detail for a proof, so each cause is one that reproduces the symptom in simulation.

## A send of 14.5 s at a rollover

- Symptom: the new epoch's send class had one relay left. With a directory from before that failure, a simulated send took 10.7 s.
- Cause: the attempt recovered the directory after 5 s, but kept the class that it had selected. It failed, and the next one followed a backoff.
- Fix: an attempt restarts when a newer directory replaces its class. The send takes under 7 s, of which 5 s are the wait before a recovery.
- Cost: puts that are in flight at that moment are repeated.
- Test: `a_send_at_the_rollover_leaves_a_failed_class_as_soon_as_its_directory_shows_the_failure`.

## Routine polls of 30 s

- Symptom: they repeated one short request through several middles. At a round trip of 1 s, with one holder down, each simulated poll took 19 to 27 s.
- Cause: the holder's receipt was retried for five of its timeouts, each of which includes 2 s for a commit, and again in every later poll.
- Fix: unless overload is reported, a background acknowledgement is retried for one timeout, or 4.5 s if that is longer.
- Cost: after two lost attempts on a slow link, a receipt waits for the next poll. If k holders have failed, the poll still repeats theirs until its timeout.
- Test: `a_routine_poll_on_a_slow_link_leaves_the_receipt_of_a_silent_holder_to_a_later_one`.

## 16,000 descriptors on starved relays

This needed no fix. The [measurement](../client-datagrams.md) is the sum over 240 relays, so each had 67. A relay whose peers respond late opens
TCP links to them, within its dial budget. `relays_that_respond_late_from_their_start_accumulate_no_links` shows that it has at most about
two per peer, and that they close after the overload.
