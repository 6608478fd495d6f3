# `join` failed through a slow proxy

- **Found by:** A model tester, at f4fde224.
- **Symptom:** At 6 s per connection, `init` and `send` worked and every `join` failed.
- **Cause:** The download allowed each source 5 s.
- **Fix:** Sources that time out get a second attempt of 30 s.
- **Cost:** A join on a silent network fails up to 30 s per source later.
- **Test:** In `lockout.test.js`: "joins through a proxy that needs 6 s for each connection".
