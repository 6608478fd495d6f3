# After the upgrade, a removed member saw a discarded text as confirmed

- **Found by:** A tester (a model), on real processes.
- **Symptom:** Under 0.4.0 Bob wrote to a group after his removal. Ann discarded the text, and later wrote to him. After his upgrade the text was `confirmed`.
- **Cause:** 0.4.0 acknowledged what it discarded, and the sender hid each confirmation of a former member. 0.5.0 acknowledges only what it shows, so it no longer hides them.
- **Fix:** The migration marks the copies for former members, which stay unconfirmed as under 0.4.0.
- **Cost:** Those that were shown stay unconfirmed too. If Bob learns of his removal only after his upgrade, an acknowledgement that 0.4.0 wrote still confirms.
- **Test:** `stores_and_backups_of_format_4_keep_their_groups_files_timers_and_invitations`.
