# A hand-over closed an epoch that was not read

**Found by** a model tester, from the change that removed retired relays from placements.

**Symptom.** A poll missed three holders, which later retired. The client then closed the epoch, and never asked the relays that had taken their fragments.

**Cause.** The missed holders kept the epoch open only by counting as members without a final response.

**Fix.** A visit records the relays that had already handed over among its final responses. Any other such relay invalidates all final responses of the address.

**Wrong guess.** Closing only after one visit has had enough final responses is not sufficient. That visit can leave an envelope pending, whose third holder then retires.

**Test.** `possible_holders::finds_fragments_that_unread_holders_handed_over_to_relays_with_a_final_response`.

**Cost.** A hand-over during a listing repeats the poll of that address.
