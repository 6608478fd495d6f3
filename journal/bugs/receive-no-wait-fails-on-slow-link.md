# `receive --no-wait` failed on a slow link

A model tester found it. Only the timeout of a full poll restarted with progress, and now that of an immediate one does too.
Without the fix, the poll of `the_timeout_of_an_immediate_poll_restarts_with_each_envelope` delivered 8 of 30 messages.

Cost: An immediate poll that makes progress can exceed its timeout.
