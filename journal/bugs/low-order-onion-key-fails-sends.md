# A middle with a low-order onion key failed sends

A model tester read that the ledger accepts such a key. No channel can be opened to it, and each put failed in place of trying the next middle.
The path is now skipped. `a_send_skips_a_middle_whose_onion_key_has_a_low_order` failed without that, with 3 of 5 acknowledgements.

Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
