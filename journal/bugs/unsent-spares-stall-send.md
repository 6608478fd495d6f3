# Unsent spares stalled a send

- **Found by:** A model tester, on real processes, before the release of [spares](../send-tail.md).
- **Symptom:** On a list of 12, a sender lost its packets for 0.7 s while a holder and its spare were paused. The send took 25 to 36 s, and 1.5 s before spares existed.
- **Cause:** A spare's assignment is stored, but only the exchange that had sent its put could release it, and in the tester's build only if the put's first attempt was answered. The five spares then stayed assigned for the
  life of the seal, and the two unused relays were reserved for repairs. [The fix for secret spares](secret-spare-gets-second-index.md) had since accepted an answer to any attempt. A send that timed out, was cancelled or was killed still left them.
- **Fix:** The stored record decides. A spare is released when the relay of its first put has acknowledged that fragment, unless a middle has reported the spare as sent, which makes its assignment permanent. Each upload waits
  2 s for that, and does not end earlier if it has spares to release. The format is unchanged.
- **Rejected:** Releasing every spare 2 s after the seal's first put. That frees the spares of silent holders, which an honest middle has probably sent, and a resumed upload could still be using a dishonest middle.
- **Cost:** The tester's send takes 2 to 2.3 s.
- **Tests:** `unused_spares_of_an_interrupted_attempt_serve_the_hedges_of_the_next` fails without the fix in all 24 seeds. `unused_spares_serve_hedges_after_the_first_puts_were_lost` has the tester's trigger, and
  `secret_spares_of_an_interrupted_attempt_give_no_relay_a_second_index` a dishonest middle.

## A killed sender gave a spare a second index

- **Found by:** The author of that fix, a model.
- **Cause:** A sender that was killed before it stored a middle's report released that spare, once the late holder had answered the next upload.
- **Fix:** A spare's assignment has a flag until the upload that made it has stored its reports. No other upload releases a flagged spare. Older records have no flag.
- **Cost:** After a kill, a fragment whose relay, spare and two substitutes are all silent waits 25 s for a reserved relay. A report that the network loses still releases a spare, which counts as one holder.
- **Test:** `the_spares_of_a_killed_sender_get_no_second_index`.
