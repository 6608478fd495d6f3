# suspended-issuer-accumulates-keys

Found by a model tester, as a lead. A suspended issuer created a key in each epoch. The ledger refused it, so it had no account and was never erased.
The issuer now plans no funding while it is suspended. Test: `creates_no_key_while_it_is_suspended`.

Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
