# Fixed: a move between the validators' upgrade and the relays' was ignored

- **Found by:** A model that tested the upgrade from 0.3.0.
- **Symptom:** The contact became a stranger, and a later message to her was saved at the retired mailbox.
- **Cause:** An earlier release's move counted only up to the epoch of the validators' upgrade, but its relays accept puts for eight more.
- **Fix:** It also counts up to the epoch in which the recipient first reached an upgraded relay, but not beyond those eight.
- **Cost:** A recipient that upgrades late follows such a move for up to eight more epochs, as its earlier release would have. That includes a thief's, unless generation 0 is revoked or has a successor.
- **Test:** `follows_a_move_from_before_its_first_connection_while_an_earlier_relay_can_have_stored_it`.
