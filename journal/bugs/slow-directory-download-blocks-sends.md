# A guard blocked sends with an endless directory

**Found by** a model tester. A guard reported a wrong time and a false version, and sent two chunks a second. Four sends in a row stayed `pending`.

**Cause.** One task corrected the clock and then downloaded the directory, and a send waited for both. The download held a lock for up to
120 s, so polls and token requests waited too.

**Fix.** The clock has its own task. A late download is hedged at spare guards of the same sample, whose version ends the wait.
A minimum rate was not chosen, because two full chunks a second look like a slow phone. The slow guard is not marked as failed,
because a spare could then take over a client on a slow link.

**Cost.** A download of over 2 s shows the client to a spare guard, and shares the link with a second one for up to 10 s. Each new command
still waits 2 to 3 s for such a guard where it needs the directory. If the true update takes over 10 s, the guard can still delay it until the download's timeout.

**Tests.** `a_send_waits_for_the_clock_but_not_for_the_directory_of_the_outvoted_guard` and
`a_guard_that_never_finishes_its_update_does_not_withhold_that_of_another`.
