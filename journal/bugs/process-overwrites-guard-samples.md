# Each process overwrote all guard samples

A model tester read that a process stored its whole copy. A daemon's poll thus erased the send guards that a command had drawn, and the client
met new ones. A save now merges with the stored samples. `a_process_keeps_the_guards_that_another_has_stored` failed without that.

Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
