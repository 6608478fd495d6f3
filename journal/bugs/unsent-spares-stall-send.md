# Unsent spares stalled a send

- **Found by:** A model tester, on real processes, before the release of [spares](../send-tail.md).
- **Symptom:** On a list of 12, a sender lost its packets for 0.7 s while a holder and its spare were paused. The send took 25 to 36 s, and 1.5 s before spares existed.
- **Cause:** A spare's assignment is stored, but only the exchange that had sent its put could release it, and in the tester's build only if the put's first attempt was answered. The five spares then stayed assigned for the
  life of the seal, and the two unused relays were reserved for repairs. [The fix for secret spares](secret-spare-gets-second-index.md) had since accepted an answer to any attempt. A send that timed out, was cancelled or was killed still left them.
- **Fix:** The stored record decides. A spare is released when the relay of its first put has acknowledged that fragment, unless a middle has reported the spare as sent, which makes its assignment permanent. Each upload waits
  2 s for that, and does not end earlier if it has spares to release. The format is unchanged.
- **Rejected:** Releasing every spare 2 s after the seal's first put. That frees the spares of silent holders, which an honest middle has probably sent, and a resumed upload could still be using a dishonest middle.
- **Cost:** The tester's send takes 2 to 2.3 s. If a sender is killed before it has stored a middle's report, and the late holder answers the next upload, a spare that has its fragment counts as unused. As after a lost report, a hedge can
  then give it a second index, or it can be one of the two relays that are left for repairs. It still counts as one holder.
- **Tests:** `unused_spares_of_an_interrupted_attempt_serve_the_hedges_of_the_next` fails without the fix in all 24 seeds. `unused_spares_serve_hedges_after_the_first_puts_were_lost` has the tester's trigger, and
  `secret_spares_of_an_interrupted_attempt_give_no_relay_a_second_index` a dishonest middle.
