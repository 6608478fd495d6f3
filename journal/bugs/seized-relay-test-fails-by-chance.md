# Fixed: the search of seized relays failed by chance

- **Found by:** CI, once. A model then measured 5 failures in 500 runs.
- **Symptom:** `relays_keep_no_client_address_no_plaintext_and_nothing_of_a_delivered_message` found `7f 00 00 01` before any client existed.
- **Cause:** In a directory, an operator's random key is followed by `00 00 01` for two of 24 operators, and ends in `7f` once in 256 times. CI's message is lost, so that is the probable cause of its failure.
- **Fix:** The test overwrites the genesis's operator keys before it searches, and each assertion names the file and offset.
- **Cost:** None. Other random bytes still match about once in 200,000 runs.
- **Test:** That test passed 200 of 200 runs on a busy machine.
