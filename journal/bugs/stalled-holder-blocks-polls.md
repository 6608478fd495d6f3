# Two holders with stalled disks blocked every later poll

- **Found by:** A model tester, on real processes, in 2 of 2 runs.
- **Symptom:** `fdatasync` hung at two holders during the download of a file of 10 MiB. Every later `receive` exited with 1, uploaded 3.6 MB and delivered nothing.
- **Cause:** Their 20,000 acknowledgements stayed stored, and all relays shared one queue. A listing waited for it to drain, no page was requested while it was full, and each queued request kept its share of the link's window.
- **Fix:** Each relay has a queue of its own, with a share of the requests in flight. One with stored acknowledgements, or after a failure, gets 8 until it responds, and after 8 failures its others wait for a later fetch. A listing waits, and paging pauses, only for more than n − k relays. A `Queued` response frees the window.
- **Cost:** Stored acknowledgements need up to two more round trips. While a disk hangs, each poll still waits for its 8 requests, after it has delivered.
- **Result:** The tester's script passes with a file of 4 MiB.
- **Open:** The stalled holders still list their fragments, so each later poll of that run downloaded 3.5 to 7 MB.
- **Test:** `holders_that_answer_no_acknowledgement_delay_no_later_message`.
