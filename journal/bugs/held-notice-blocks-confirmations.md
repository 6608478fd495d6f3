# A notice that waits for a proxy holds the confirmations to its contact

- **Found by:** A model tester, on real processes. No release had it.
- **Symptom:** After `--socks5 DEAD mailbox move`, polls without that option sent no confirmation to that contact.
- **Cause:** A conversation has one control message for all purposes, so the confirmation joined the notice and its required proxy.
- **Fix:** A confirmation or a report replaces such a notice, with its own delay. It may use any connection, and carries the route in any case.
- **Cost:** That notice is delayed by up to 10 minutes, also for a process that has the proxy.
- **Test:** `a_notice_that_waits_for_a_proxy_holds_no_confirmation`.
