# A file's tokens filled a slow link

- **Found by:** A model tester, at f4fde224.
- **Symptom:** At 256 kbit/s, short sends beside a file took up to 6.9 s. At 64 kbit/s, 5 minutes fetched 6,000 tokens and saved 82 kB. With a link's voucher, 10 MiB took 34 s of CPU instead of 14.
- **Cause:** All tokens were requested at once, 512 at a time. Each seal also read every link token.
- **Fix:** The stock stays eight windows of chunks ahead, and a seal reads only the oldest link tokens. A link's voucher is still redeemed for the whole file before its first chunk.
- **Cost:** Another holder of the voucher can use it up during the send.
- **Test:** `the_tokens_of_a_file_on_a_slow_link_are_fetched_as_its_chunks_leave`.
