# unreadable-fragment-survives-delivery

- Found by: a model tester.
- Symptom: An unreadable fragment stayed on the disk after its delivery.
- Cause: Its holder served nothing, so it got the tombstone only from peers, and could not verify it.
- Fix: The tombstones of two peers erase it. Cost: two lying members can erase a fragment while it is unreadable.
- Test: `disk_faults::the_tombstones_of_two_peers_erase_an_unreadable_fragment`.
