# reservations-block-pending-message

- Found by: the simulator, seed 11104 at 4df0ece.
- Symptom: A message stayed pending with 2 of 5 acknowledgements until the end of its epoch, although six relays of its group were active.
- Cause: Four relays had reserved an index for a repair that then lacked helpers. They refused each other index as `Overloaded`, and every retry offered the same ones. The reservations of this release introduced that.
- Wrong guess: that the sender had no unused relay left. It has a last resort for that.
- Fix: The refusal is `IndexReserved`. After more than n − k of them, with fewer than k acknowledgements, the next attempt seals again. Naming the index in the refusal was rejected: a liar would choose a second fragment, and two relays can reserve the same index.
- Cost: A new refusal in the wire protocol, and the tokens of the second seal. Three colluding relays can cause that at each attempt, if no others answer.
- Tests: `seals_again_if_reservations_leave_fewer_than_k_relays` failed without the fix. `two_relays_that_report_reservations_cost_no_token`.
- Open: With up to n − k reservations and no spare relay, the message stays pending until the next epoch. With k acknowledgements it can be received meanwhile. `saves_on_five_relays_of_which_one_has_reserved_an_acknowledged_index` is expected to fail.
- Why no fix keeps every promise: The five relays are bound to only four indexes, which leaves three ways to save. A holder takes the fifth index too: it then has two, and a liar can choose its second. The reserving relay takes it: the helpers' grant then bars it, and two losses stop the repair of a saved message. Or the sender seals again: a retry within an epoch then costs tokens, at one liar's word. The last is the least harmful, if it is limited to once per epoch.
