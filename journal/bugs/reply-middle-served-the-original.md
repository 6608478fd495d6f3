# The middle of a reply had served the original

A model review found that only the polling process knew which operators a catch-up had asked. They are now stored for 10 minutes, at one write
per round that asks a past epoch. `a_reply_from_another_process_prefers_a_middle_that_the_catch_up_did_not_ask` failed without the fix.

Cost: A write per round that asks a past epoch.
