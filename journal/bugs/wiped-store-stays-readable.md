# A wiped store stayed readable and writable

- **Found by:** A model tester, at f4fde224.
- **Symptom:** The app and the bindings returned the history after `wipe`, and a daemon consumed a later message.
- **Cause:** Only the follower checked for the file, once a second.
- **Fix:** Every transaction checks, and a write checks again after its commit. The first version closed the connection that had to carry `wipe`'s response, which an existing test showed.
- **Cost:** One `stat` per read, and two per write.
- **Test:** `an_open_client_returns_neither_an_expired_message_nor_a_wiped_one`, which also covers `read_event_log` after an expiry. In `server.test.js`: "a wipe ends the session of a restored identity".
