# A slow TCP link never updated its directory

- Found by: a model tester, in the fix for interrupted downloads.
- Symptom: with `--tcp-only` at 10 kbit/s, three `receive` commands each downloaded 27 kB and did not complete an update of 9 kB.
- Cause: a chunk was allowed about 1.2 s, which is the transfer of one packet at that rate. Each timeout requested the rest again, the copies delayed the new chunks, and the fourth ended the download.
- Fix: a chunk is allowed 10 s. Links are reliable, so a repetition helps only if the guard has shed the request, and spare guards are asked after 2 s anyway. A download no longer relies on that timeout to notice a closed link (`a_directory_download_ends_with_its_link_and_dials_no_spare_guard`).
- Cost: if the spare guards fail too, a shed request is repeated after 10 s instead of 1 s.
- Rerun: with real processes at 10 kbit/s, the update arrives once, in 8 s. That `receive` of a new identity still exhausted its 20 s and exited with 1, and the next delivered the message. Before the fix both failed. At 6 kbit/s both still failed. In the trace at 10 kbit/s, the 6 kB of a full poll's requests delay a probe, and the dials to further guards then fill the link. The exit code has [its own entry](directory-update-exhausts-poll-timeout.md).
- Test: `one_poll_completes_a_directory_update_over_tcp_at_10_kbit_per_second`, which also forbids a repeated request. It replaces a test whose guards served one byte per chunk, so that the headers alone outlasted its three polls.
