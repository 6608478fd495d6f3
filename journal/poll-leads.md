# The testers' leads about polls

Model testers listed these without reproducing them. "Scripted" means the scripted network of the client's tests.

| Lead | Result |
| --- | --- |
| Over 2,048 pending envelopes evict a deliverable one | [Confirmed and fixed](bugs/pending-envelopes-evict-saved-messages.md), scripted. Such a poll stays incomplete, and lists 2,048 |
| One token lets a holder serve any number of undecryptable envelopes | [Confirmed and fixed](bugs/one-token-fills-client-store.md), scripted |
| Acknowledgements miss the relays that replace all holders | [Confirmed and fixed](bugs/closed-epoch-keeps-repaired-fragments.md) |
| Thousands of senders to one mailbox | Scripted, with 500 and 3,000 strangers: one complete poll delivered every message under its own name, and erased every fragment. It took 1.7 s and 34 s. The scripted relays scan all fragments for each request, so the client's share of that growth is unknown |
| `receive --no-wait` ends a backlog of long messages after 20 s | By reading, the same cause as [on a slow link](bugs/receive-no-wait-fails-on-slow-link.md): the timeout now restarts with each envelope. Not rerun with that backlog |
| A holder's false pending envelopes become `missing` reports | True by reading, at two per token and visit. A paid envelope with fewer than k fragments looks like a lost message, and the report names no sender |
| A false envelope with two indexes keeps an old address open | True by reading, and only while another member has given no final response. It is also what finds a real envelope's third fragment |
| A daemon with 400 mailboxes gets pushes for 256 | The documented limit of circuits per connection. The other messages arrived within 80 s in the tester's run. Not rerun |
| A follower fetches the withheld parts of an unfinished message again at each renewal | Not examined. It would cost bandwidth until that epoch is closed |
