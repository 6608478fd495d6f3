# An idle direct connection outlived `proxy set`

- **Found by:** A model tester, at f4fde224.
- **Symptom:** It stayed open for 77 to 89 s.
- **Cause:** Only a read or a write checked the options.
- **Fix:** A timer wakes each open or connecting socket.
- **Cost:** One `stat` per connection and second.
- **Test:** `a_change_of_the_file_ends_an_idle_and_a_connecting_socket`.
