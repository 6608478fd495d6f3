# Open: short polls on a slow link repeat their first page

- **Found by:** A tester (a model), on real processes at 6d69e10c. 6d1ad785 fails too.
- **Reproduction:** Ten texts wait. With a round trip of 600 ms, run routine polls of 3 s at 64 kbit/s, or of 5 s at 32 kbit/s, each in a new process. The first delivers up to six. The next 7 to 14 usually deliver none, cost about 20 kB each, and report `has_failed`.
- **Cause:** Untraced. The guess is that the acknowledgements never finish, so that the same page is downloaded again.
- **Fix:** Not tried. There is no test yet.
