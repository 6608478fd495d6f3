# An interrupted directory download restarted

A model found by reading that a client on a slow link could never finish a large update. Relays serve only their newest version, which
changes every minute, so the chunks of one connection were useless in the next.

After a slow update is interrupted, the client now fetches pages by relay index and stores them. A short update from the oldest page's
timestamp then verifies the result, so relays keep no state. Checkpoints at relays were rejected: they cost memory, and a restart loses them.
A position identifies the connection that it continues, so pages are kept per guard and epoch.
A recovery from other relays or mirrors still restarts.

`interrupted_directory_downloads_add_up_to_an_update` failed without the fix, and now also restarts the client each time.
`updates_any_older_version_from_any_earlier_time` checks 200 seeded sequences of pages from different versions.
