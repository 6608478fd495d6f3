# Fixed: A notice that waits for a proxy holds the confirmations to its contact

- **Found by:** A model tester, on real processes. No release had it.
- **Symptom:** After `--socks5 DEAD mailbox move`, polls without that option send no confirmation to that contact.
- **Cause:** Not traced. The notice waits for a process with the same option, and probably keeps later automatic messages behind it.
- **Fix:** Open. No fix has been tried. `proxy clear` releases the notice.
- **Cost:** None.
- **Test:** `a_notice_that_waits_for_a_proxy_holds_no_confirmation` is expected to fail.
