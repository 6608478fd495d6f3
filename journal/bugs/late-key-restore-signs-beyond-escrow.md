# late-key-restore-signs-beyond-escrow

Found by a model tester, at f96b7b2. A key file that returned after a write-off signed 384 tokens with escrow for 256. A key without its file had no
account, so the lost debits were not charged to it. Every unexpired key now has one.

The same tester saw `/health` return 200 for a restored file that the issuer had not loaded. The check now loads it.
Test of both: `signs_with_a_key_file_that_returns_while_no_validator_runs`.

Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
