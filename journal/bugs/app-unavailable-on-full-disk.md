# A full disk or idle connections kept the app from opening

- **Found by:** A model tester, at f4fde224.
- **Symptom:** A new page was disconnected, later URLs got 401, or no descriptor was left.
- **Cause:** An unreadable store ended the connection, the launch files were written once, and connections had no limit.
- **Fix:** The lock screen shows the error, the files are written again, and the server shares the monitoring port's limit.
- **Cost:** None.
- **Test:** In `server.test.js`: "an unreadable store can be erased", and "idle connections do not keep the page from loading".
