# Two refusals delayed a poll by 10 s

- Found by: a model, in a run of the whole fleet whose hosts withheld 13% of the CPU time.
- Symptom: The window's p99 from poll to delivered was 12.6 s, of which 10 s preceded the link, although the machines were a quarter idle.
- Cause: Guards refused about 13% of the sessions as severe. By calculation, two did so in a row for 1.7% of the polls, and the second refusal started the backoff of 10 to 18 s.
- Fix: The second refusal is followed by 0.4 to 1 s, like a mild one. By the same calculation, 0.2% of the polls reach the long backoff. That assumes independent guards, and was not measured.
- Cost: In an overload of all guards, a device causes one more refusal before its first long backoff.
- Rejected: Trying a fourth guard too. A minute of refused sessions then had 16 refusals against a limit of 13.
- Test: `a_guard_cannot_starve_a_client_that_restarts_between_polls`. Two refusing guards now cost no poll, and three cost one, as two did.
