# churn-workload-delivers-late

- Found by: a model developer, with `gullwing-bench run workloads/churn.toml`, alone on 32 cores. Each row is one run, and all 40,244 messages were saved.

| Commit | Drain | `lost` | Pending | `late_deletion` | Relay CPU | Machine's use at 140 s |
| --- | --- | --- | --- | --- | --- | --- |
| 5404910, with `--settle` | 20 s | 0 | 68 | 0 | 982 s | 77% |
| dc9caa6, with `--settle` | 20 s | 876 | 159 | 662 | 1,302 s | 96% |
| dc9caa6 | 70 s | 0 | 154 | 5 | 1,879 s | 94% |

- Symptom: The workload fails. The longer drain shows that the `lost` messages are late. The five late deletions are not traced.
- Cause: Not traced. Deliveries lag before the machine is full: 2,523 against 3,612 after 20 s. The [additional full polls](fast-clock-suppresses-hints.md)
  and the wait for a mailbox's older epochs are candidates.
- Open, and no fix was tried. It has no expected-to-fail test yet: the workload needs a release build and the whole machine.
