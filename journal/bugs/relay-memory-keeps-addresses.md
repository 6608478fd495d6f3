# A relay's memory kept clients' addresses and emptied mailboxes

- **Found by:** A model tester, which searched the memory of real processes.
- **Symptom:** After 150 s of silence, relays had 16 to 21 of 24 devices' IP addresses. 150 s after a delivery, 5 of 5 holders had the mailbox's address, and parts of 4 to 8 of 100 shards.
- **Cause:** Freed blocks, the slots of removed table entries, the spare capacity of reused buffers and the stack all kept their bytes. A channel cached its authorization, and a lease its address, for 40 minutes.
- **Fix:** The allocator zeroes every freed block, and the tables keep such keys in boxes. Reused buffers are zeroed or released, and a task zeroes the stack every 3 s. An idle channel keeps only the digest of its
  authorization, which still spares a verification. Both searches then found nothing.
- **Cost:** No measurable CPU time. Release builds ran `rollover-window.toml` for 65 s without its events, with the rollover at 4 s, three times each on 32 idle cores. The relays took a median of 167.6 s
  (157.9 to 167.7) before and 163.8 s (160.0 to 170.3) after. Those relays lack the stack's erasure. An acknowledgement over a minute after its fetch, without a lease, takes one more round trip. A hint keeps 8 bytes of an address until its epoch expires. The buffers of an open TLS link keep its last
  cells until others replace them, and the compiler can copy stack bytes into the padding of a live value.
- **Test:** `a_seized_relays_memory_has_nothing_of_a_delivered_message`, `zeroes_a_block_that_is_moved_or_freed`, `erases_an_authorization_100_s_after_its_lease_and_accepts_it_again`.
