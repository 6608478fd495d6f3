# A send on a silently failed link lost its token (partly open)

- Found by: a model review.
- Symptom: a client with an open link lost its network without an error, sent, and stayed offline until the epoch closed. The message then cost new tokens.
- Cause: a status of any age counted as proof of a connection, so the message was sealed.
- Fix: after 1 s of silence, the seal waits for the probe that used to accompany the puts. An earlier attempt probed before every seal and broke five tests. Part of that was a second defect: the wait for a status computed its timeout before it sent the probe, and so noticed a silent guard late.
- Cost: one round trip for each send on an idle open link. New and resumed connections are unchanged.
- Test: `a_send_on_an_idle_link_that_has_silently_failed_costs_no_token`.

**What stays open.** The link can fail between any response and the puts. The client then sees the same as if only the responses were lost, in which case a second seal
with that token would link two addresses and void the relays' pay. So it must count the token as spent, however many round trips precede the seal.
`a_send_on_a_link_that_has_silently_failed_costs_no_token` shows this. A resumed send also keeps its documented risk of one token, which buys a round trip.

A second attempt made every seal wait for any cell that arrives after the send has started. It passed that test and failed five others. A send that followed
another took 400 instead of 250 ms, and a short message behind a long one exceeded its 7 s at 32 kbit/s.

**Later.** The probe cost most sends a round trip, and was replaced by the rule of resumed sends ([device-retries.md](../device-retries.md)).
