# Other clients' latency beside a flooding client

## Problem

Per-connection limits and a cache of directory updates are meant to keep one client from delaying the others. Only the
flood of subscriptions had been measured (`docs/storage.md`).

## Method

`cargo test --workspace --test end_to_end -- --ignored --nocapture measure_clients_beside` starts a local network of 24
relay processes. A send guard and a receive guard each get one TCP connection that sends cells without a pause for 10 s.
Another client makes 21 puts and 21 fetches through those guards, each on a new connection, before, during and after the flood.

- **Directory requests** vary `since`. Each guard was sent 1.0 to 1.3 million, and returned about 1,100 cells.
- **The burst** has 1,000-byte layers, against a `bandwidth_limit_per_second` of 256 KiB. Each guard was sent 1.0 to 1.2 million.

## Results

These are two runs of each in a test build, at a load average of 90 to 110 on 32 cores. Times are in milliseconds.

| Flood | Request | Median before | Median during | Median after | Maximum before | Maximum during |
| --- | --- | --- | --- | --- | --- | --- |
| Directory requests | Put | 10, 11 | 22, 20 | 10, 10 | 179, 53 | 53, 181 |
| Directory requests | Fetch | 3, 5 | 19, 15 | 4, 4 | 14, 12 | 35, 30 |
| Burst | Put | 14, 12 | 14, 28 | 10, 10 | 63, 76 | 309, 45 |
| Burst | Fetch | 5, 6 | 15, 32 | 4, 4 | 14, 14 | **3,973**, 60 |

## The burst failed at first

In both of the first two runs, the other client was refused as `Overloaded`. The guard limited the flooder's requests, but
charged each refusal to the bandwidth limit that all clients share. Refusals of clients' requests are no longer charged, and
the burst's rows above were measured after that change. Dropping the excess silently was not tried: an honest client
would then wait for a timeout before it used another guard.

## What remains

- One fetch took 4 s, and the cause was not traced. The last samples of that run were taken after the flood had ended.
- Refusals can take a flooded guard's traffic above its bandwidth limit, as the flood itself does.
- Not measured: a flood of a validator, a flooder with many connections, and a directory of 3,000 relays.
