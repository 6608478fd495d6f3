# Routine polls missed messages around a rollover

## Problem

With wrong device clocks, the p99 from a poll to its delivery was many seconds, which is the time until the next poll. Nothing was lost, so no
checker counted it. `workloads/rollover-clocks.toml` reproduces it: 2,000 devices and 48 relays in real time.

## Causes

| Cause | Found by | Change | Fails without only that change |
| --- | --- | --- | --- |
| A sender chose its epoch before its guard had corrected its clock, and kept it if relays accepted it, which is up to an hour early | Reading | A seal needs an epoch that has started | `a_sender_whose_clock_is_corrected_seals_once_and_for_the_current_epoch` |
| A routine poll asked an epoch only from its start, although two clocks that no guard disputes differ by up to 40 s | Reading | It asks from 2 minutes earlier | `finds_a_message_although_uncorrected_errors_put_the_clocks_in_different_epochs` |
| A stored seal, or one on a resumed link, is put before any check of the clock | Reading | The save waits for that check, unless the certified time confirms the epoch | `a_stored_seal_for_an_epoch_that_has_not_started_is_replaced_before_the_save` |
| On a busy link, a status was requested by its age on the device's calendar, which a step back reduces | Reading | A step against the monotonic clock requests one | `a_connected_recipient_notices_that_its_clock_was_set_back` |
| The guards' confirmation of a clock outlasted a change of its offset. A clock that was set wrong and back within 60 s then kept the wrong offset | The property test, in 2 of 3,000 seeds | A new offset clears the confirmation | `a_clock_that_returns_to_its_confirmed_time_is_corrected_again` |
| The check against relays with a shared error allowed the whole grace | Reading | It allows 1 minute | `fast_relays_save_no_message_under_an_epoch_that_only_accepts_puts` |

Each change was reverted by itself to obtain the last column. The workload was not run for each. The property test then passed seeds 2,500 to 8,099;
those below had passed before the last fix.

Wrong guess: relays that are 18 s off seemed to be a cause. The validators correct them, and only errors under 10 s remain. No test shows a miss by a
recipient that is only fast, so its figures were probably bad because of its senders.

## Options

| Option | Outcome |
| --- | --- |
| Routine polls ask every epoch that accepts puts | Needs no bound on clocks, but doubles the polls of an hour. It asks tomorrow's storage at the moment when those operators stop being the client's guards |
| Relays accept puts only from shortly before the start | Also stops a sender whose guard shares its error. But a relay that is a few minutes slow, with the validators down, would refuse each day's first puts |
| Wait for a certified time in the epoch before reporting a save | The day's first send would wait for a directory download, which is long on a slow link |
| **A margin that sender and recipient share, defined in `Calendar`** | Chosen. Two addresses are polled for 62 minutes a day instead of 60 |

The first three were rejected on paper.

## Measurements

Three runs each, alternately, on a shared 32-core machine, with a schedule lag under 7 ms. "Before" is a release build of a67b550, and "after" a
development build, so CPU times are not comparable. No run had a violation.

| ms | Before | After |
| --- | --- | --- |
| Poll to delivered, p99 | 20,398 to 20,824 | 711 to 763 |
| The same, p99.9 | 46,793 to 52,593 | 925 to 1,027 |
| p99 of devices that are 45 s fast | 6,799 to 9,003 | 925 to 951 |
| p99 of devices that were set back by 90 s | 43,385 to 45,351 | 695 to 730 |
| Send to saved, p99 | 591 to 594 | 604 to 613 |
| The same, p99.9 | 651 to 701 | 802 to 821 |
| Bytes per device | 78,900 | 86,500 |

The bytes grow because the run's first 70 s lie within the margin. The slowest sends were not traced. Some now wait for a comparison of the clocks and are sealed again.

One run after the change of identities gave 651 ms and 1,016 ms for the first two rows. `linkability` for `polling` and `mailboxes`, without
its controls, has no finding above chance before or after this change.
