# A stranger's 20 MiB filled a disk of 100 MiB

- **Found by:** A model tester, at f4fde224.
- **Symptom:** Every `receive` failed, and 6 of 20 texts arrived.
- **Cause:** Each part of an incomplete chunk kept a manifest and five acknowledgements, 10 kB in all, and only complete chunks counted against the share.
- **Fix:** Only an address's first 256 parts of chunks wait for their acknowledgement. A chunk counts from its first part, and earlier parts have a share of their own. At most 5,000 acknowledgements wait to be sent. See [the design](../files-in-transit.md).
- **Cost:** A device that is lost during a longer download takes the fetched parts with it, and the file needs a `resend`.
- **Test:** `only_the_first_parts_of_a_backlog_of_chunks_stay_at_the_relays`, `the_share_counts_a_chunk_from_its_first_part`.
