# Repeating a failed poll

## Problem

A routine poll that was refused, or missed a holder, returned. Its message waited for the next poll, which is 15 minutes on a phone. The follower had a backoff of its own,
and a third timer promoted starved polls.

## Options

| Option | Outcome |
| --- | --- |
| A background task that outlives the poll | Not built. A suspended client has no task |
| Repeat the failed addresses as a new round (`experiments/poll-retries-as-rounds.patch`) | Built first. With three silent holders, one poll made 81 fetches for cover and 65 for a message, because only a real fragment is stored between rounds. A guard could tell them apart |
| **Continue the same fetch, with only the relays that it missed** | Chosen. Both make 9 fetches in that test, and one overloaded relay costs 2 further fetches instead of 4 |

One stored record per address serves the poll, the follower and `draw_poll_delay`. The gate that merges concurrent polls stays, since it schedules no retry. It now lets a newer poll
take over: six overlapping polls of a connected device would otherwise each run their own series. The schedule by which polls widen for a pending envelope stays too.

## What failed

- **The backoff restarted after a minute without an attempt,** so that a phone would retry quickly after a day offline. A lasting failure then cost each poll a whole series, and an idle phone
  whose old storage was gone used 2.6 MB a day. It now restarts only when the device returns to the network.
- **An offline follower** retried at the router's longest delay of 20 s, and made 6.4 dials a minute against a limit of 6. With delays that follow the age of the outage it makes 5.5.
- **An early wake-up had been [withdrawn once](overload.md),** because a sender could set the poll rate of all mailboxes. A sender could do so again with two fragments of an envelope
  beside one silent relay. That case now wakes only a client with one mailbox. A guard or k holders still can.
- **`receive` with three dead holders took 46 to 61 s,** where it had taken 6, as a model tester found. Each round got a new timeout for its retries, and the command polls again after a
  delivery. Retries now end at the poll's first deadline, and an explicit poll repeats only the first attempt at silent relays. It took 8 s in one run.

## Measurements

`workloads/recovery/return-from-shutdown.toml` with 15,000 devices, seed 7 and one relay core of a shared machine, one run each. The generator's lag was 113 and 164 ms at p99.

| | Without retries in the poll | With them |
| --- | --- | --- |
| Poll to delivered, p99 and p99.9 | 60.5 s and 65.7 s | 18.5 s and 19.6 s |
| The same p99 from 20 s after the burst | 0.85 s | 0.81 s |
| Send to saved in the burst's three periods, p99 | 0.8 to 1.3 s | 1.6 to 2.5 s |
| Unshared packets | 947,000 | 952,000 |

The p99 misses its target of 5 s, probably because of the long backoff after a severe refusal. Whether the slower sends are due to the retries or to noise was not traced.

With 10,000 devices the same workload caused no lasting overload. Poll to
delivered had a p99 of 2.3 s with retries and 1.4 s without, in one run each, and 648,000 and 650,000 packets. The load generator's lag was 375 and 166 ms at p99, which probably explains the difference.
An earlier run with retries, beside builds and on an older commit, had a lag of 722 ms and a p99 of 17 s. With 20,000 devices the generator itself was saturated.

## False hints

A relay can make each routine poll of a mailbox a full one: 10 fetches instead of 3. That is unchanged. One relay among 1,000 of a phase is a member for about 1% of the mailboxes,
so by calculation it adds 2 to 3% to the fetches.

| Option, on paper | Outcome |
| --- | --- |
| At most one widening per interval | A poll then misses a saved message whose hint is true |
| Ask the other first choices to confirm a hint | Bounds a first choice that lies. A member outside them hints all five, exactly as an honest holder does |
| A second hint age, which k distinct members have confirmed | Sound: one hint widens to the first n, and if these have nothing, k honest holders are outside them. It bounds two liars at 5 fetches. It needs a field in each response, a time per sender at the relay, and a stored time of the last such listing |
