# A daemon sent a proxied message directly

- **Found by:** A model tester, at f4fde224.
- **Symptom:** With its proxy down, `--socks5 ADDRESS send` printed `saved`.
- **Cause:** Any process sent any message of the outbox.
- **Fix:** [A message keeps the options of its command](../message-options.md).
- **Cost:** Such a message waits for a process with the same option. One record per message, in a new table.
- **Test:** `a_message_keeps_the_options_of_its_command_beside_a_daemon`.
