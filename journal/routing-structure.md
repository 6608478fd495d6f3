# The size of routing

## Problem

Routing was meant to become smaller when it became a crate. It grew instead, because the window, directory recovery and resumption were added at the same time.

| Commit | Lines | Without tests | Files |
| --- | --- | --- | --- |
| 989ba4b | 3,941 | 3,902 | 23 |
| 22bcc0f | 5,329 | 5,261 | 40 |
| bb8c1ea, after the merges below | 5,057 | 4,990 | 36 |
| e40eb73, with later fixes for overload, slow links and latency | 5,176 | 5,109 | 36 |

**It is still 31% larger than at 989ba4b.** Without comments, imports and blank lines, it has 3,581 lines against 2,820.
A second pass that kept the behaviour exactly (3c9869e) removed a few repeated lookups and branches, which saved 6 of those lines.

## What was merged

The client's tests, many of which assert exact milliseconds, passed unchanged.

| Before | Now |
| --- | --- |
| Each path had a table of routes to requests, and each circuit a count of its exchanges | A reply is matched against the attempts themselves |
| Seven call sites freed a reservation in two totals | A reservation frees itself, so a request or an exchange ends by being dropped |
| Three tables keyed by guard: failed links, failed sessions and tickets | One record per guard |
| A path kept the shared prefix of the puts that were being sealed | It is local to one transmission |
| A queue of tasks, a handle type and a reference of the state to itself | Tokio's abort handle |
| A dial budget with three states | One timestamp |
| The hello and the stream each doubled their own timeout | The shared `Backoff` |

## What was not

- **The rules for dialing further guards**, about 250 lines. Each has a test for a network that needs it: blocked UDP, a stopped guard whose kernel
  accepts connections, a proxy, a busy device, or an outage. Fewer rules would show those clients to more guards, or make them slower.
- **The queue of due requests and the scan interval** are derived state, but without them each response of a backlog would scan thousands of requests.
- **Recovery and the download from a guard** look alike. One opens its own connections, and the other shares a link with requests.

Reaching the old size would mean removing features, and no such change was tried.
