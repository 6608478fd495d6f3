# A relay at home: the monthly limit, and the probe before the bond

Neither is in the product, which takes no new features for now. They are `experiments/monthly-transfer-limit.patch` and
`experiments/probe-before-bond.patch`. The probe also kept a relay without UDP from registering (simulator seeds 5013 and 6372).

## Problem

The default rate allows 680 TB a month, and the only counters were of cells: a lightly used relay reported 6 kB while 18 kB left it. A relay behind a router paid its bond
before it learned that nobody reached it.

## The limit

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| What is counted | A wrapper around the relay's sockets. A datagram costs one relaxed atomic addition. TCP's headers, acknowledgements and retransmissions come from `TCP_INFO`, every 64 segments and at the close | The interface's counters include other programs, and the unit hides `/proc`. An estimate per write counts twice the segments of a request and response |
| How it stops being chosen | It stops its heartbeats and reports itself to its clients, but works until it is unlisted. Validators try no forwarding probe on a silent relay, so no exclusion follows | Refusing while it is listed delays clients and fails the probes. A `Pause` transaction saves 45 s, and needs a ledger rule. Retirement is final |
| At half of the reserve | It closes client links, so a limit holds while the validators are down | A refusal for congestion makes the client wait and ask the same guard again |
| At the limit | Fetches continue at 4 fragments a second | Closing the port loses a message whose holders all reach their limits before a repair. Unlimited fetches let one small request draw 64 fragments |
| The calendar | The directory's certified timestamp | A host without a battery boots in 1970, and would start a new month |
| When it returns | On the reset day | Pacing the limit over the month by daily pauses costs a repair of the whole store each day |
| The default | No limit | The relay cannot know the contract, and a guess would pause existing relays at their upgrade |

One relay on a local network was compared with `nftables` counters of its connections, at an MTU of 1,500, in two runs with 11 samples. The count was 0.2 to 3.6% low, at most 8 kB,
including a `kill -9`. That is the headers of quiet TCP links since their last sample. In two of the samples the cells were 47 and 54% of the bytes. A paused relay with an empty
store used about 7.5 kB a minute. The cost in CPU time was not measured: it is far below the noise of a workload.

With all five holders of a message and four forwarders pausing at once in the simulator, none of 36 sends took a second. When they jumped to 96% or 150% of the limit, and
so refused while they were still listed, none took 3 s. Every message arrived, in a complete poll.

**Open:** Relays with small limits are all present early in the month, and absent late, unless their reset days differ. Packets from others count, so a flood pauses a relay.

## The probe before the bond

| Option | Result |
| --- | --- |
| The relay dials its own address | Many routers do not return such a connection, and a firewall that admits it proves nothing |
| Validators dial only the request's source address | Listeners discard addresses by design, and a forwarded port may be on another host |
| Validators check the signed registration | A faulty one could submit it, and pay the bond |
| **A draft with another signature label** | Only an operator who could pay is served, so the probe grants nothing that a registration does not |

The result must not describe other hosts. So a refused connection, a silent one and another service give one answer at one time, as do a name that does not resolve and one
that resolves to a private address. Registered relays could already make a validator dial its own network, and the same rule now ends that.

## What a second model tried

Each is one run with real processes, on a local network of 24 relays.

| Trial | Result |
| --- | --- |
| Ten mistyped settings | Each is refused, and the error names it |
| All five holders of 1,184 fragments restart in stages 1 to 3, and are killed. Two start with clocks 40 days ahead and 400 days behind | The counts and stages stay. All 32 messages arrive once, and the relays keep their receipts. No receipt was old enough to claim |
| Sends once those five are unlisted | Their group has three relays left, so `send` exits with 3 and names that cause |
| The network resumes after the reset day | All five serve after 32 s |
| TCP is dropped, UDP is dropped, or the port is mistyped | No bond is paid, and the status names the cause. Each is healthy at most 36 s after the correction |
| A reachable relay is killed 3 s after its grant, and one has neither UDP nor `datagram_links` | Each pays one bond |

It found one defect. An unreachable relay's status showed the balance from before its grant, 0 units, as if the bond were paid. The relay now reads the balance once
when it becomes unreachable (`status_shows_the_unpaid_bond_of_an_unreachable_relay`).
