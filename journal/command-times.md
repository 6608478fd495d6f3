# The time of every command, method and binding

## Method

`tools/command-times` fills a local network of 24 relays through the program itself, and runs about 100 operations on a copy of it, through each interface that has them. It reads the process's CPU clock and
`/proc/PID/io`, and counts syncs with a seccomp filter of `strace`. Texts are random, with log-normal lengths. The number of relays is not scaled, so the ledger's answers hardly grow, and no claim exists yet.

| Size | Messages | Contacts | Mailboxes | Groups | Members | Text, kB | File, MB | Backlog | Outbox | Own and issued vouchers |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Usual | 2,000 | 100 | 2 | 3 | 9 | 6 | 1 | 200 | 50 | 2 and 100 |
| Large | 20,000 | 1,000 | 20 | 30 | 90 | 60 | 10 | 2,000 | 500 | 20 and 1,000 |

All builds are without link-time optimization. The machine had a load average of 110 to 250 on 32 cores. **The counts are repeatable. CPU times vary by half between runs, and wall times mean little.**

## A bug

The daemon's `wipe` of the large store got no response. Its first write overwrites the header, the reception failed on that, and the process ended before the wipe did. A small store is erased
faster than the daemon notices. The daemon now stays until the response is written.

## The fixes

| Cause | Change | Its own gain |
| --- | --- | --- |
| Argon2id ran its four lanes one after another, which was nine tenths of most commands | Four threads, which end with the call | `status` took 0.33 and 0.34 s, and then 0.24 and 0.16 s, on 8 shared cores. Its CPU time is the same or up to a quarter higher |
| A seal and its first assignments had a commit each | One transaction | Syncs: 4 to 3 for a send, 272 to 188 for a group of 90, 2,709 to 2,100 for 10 MB, and 3,517 to 2,403 for an announcement to 1,100 contacts |
| `Zeroizing<Vec<u8>>` writes each byte twice, one at a time | A type that calls `zeroize_bytes` | It was about a tenth of the samples of a sending daemon, 14% of a migration and 13% of `history clear` |
| Each key rewrote and encrypted its index node | The transaction's cache defers replacements | 3,200 keys change fewer than 500 rows, in place of more than 3,200 |
| A savepoint keeps each changed page in memory | The first transaction of a commit has none | Peak memory fell from 182 and 195 to 148 MB for a migration, and from 140 and 144 to 107 MB for `history clear` |
| Each check of a queued message signed its route and agreed on its guard half | Both are computed on use | They were 11% of the samples of the daemon's writer. Listing 500 pending messages took 71, 82 and 71 ms, and then 32, 69 and 20 ms |
| `--json history` also wrapped each text for a terminal | It is formatted on use | It was about a quarter of the samples |

The three changes of the store were timed only together, alternately and twice, on a large store that a67b550 had written:

| CPU time, s | Before | After |
| --- | --- | --- |
| Migration | 8.7, 9.2 | 6.1, 7.3 |
| `history clear` of 18,000 messages | 2.9, 2.8 | 2.1, 2.3 |
| `restore` | 2.0, 1.9 | 2.1, 2.4 |
| `--json history` | 1.0, 1.5 | 1.0, 0.8 |

`gullwing-bench daemon` gave 271 sends a second before and 328 after the first five changes, once each, on 8 cores that the whole network and other work shared. That does not show whether an idle machine reaches 1,000.

## What stands in the way

- **Bulk changes are SQLite's random accesses.** `sqlite3_step` has 62% of a migration and half of a restore, which gained nothing. Keyed hashes scatter the index by design. The guess that the deferred writes
  would reduce the system calls of `history clear` was wrong: it had 326,000 before and after, because the pages were cached anyway.
- **A send to many recipients takes two syncs for each.** Its attempts are futures of one task, so they never share a commit. Three designs were rejected unbuilt. An open transaction across an await
  blocks a second connection of the same thread for 20 s. A commit whose sync comes later lets a subscriber store a cursor that a power failure reuses. Tasks gain nothing on the bindings' single thread, and outlive a dropped call.
- **A file is its cryptography.** 10 MB take 19 s of CPU time. Sealing has 16% of the samples, the blocking calls, which include the blinding of tokens, 40%, and SQLite 7%.
- **Two scans are left.** Each round of a follower lists all stored acknowledgements twice, which is 9% of a backlog of 2,000 with 20 mailboxes. `ContactLog` is scanned for each relay and exchange, which is
  about 8% of an announcement to 1,100 contacts. Both are bounded, by the acknowledgements in flight and by the log's lifetime.
- **The 5,000 messages of `backlog.toml`** were not run again. [The session limits them](backlog.md#threads-and-a-larger-window-did-not-reach-35-s), and that benchmark uses the memory store.
- `passphrase change` and `proxy` hash the passphrase once more than they need, because they open the identity first.

A resumed `localnet` prints `ready` while its directory is still overdue, so a `receive` in the first seconds can exit with 3. The tool waits for a complete poll.

## Before the fixes

One run at f4fde224. The daemon's costs include its background work, and omit what it does after its response, such as most announcements of `recover`. Commands include the passphrase.

Each cell is CPU ms / wall ms / read and write calls / syncs.

| Operation | Command, usual | Command, large | Daemon, usual | Daemon, large | Binding, usual | Binding, large |
| --- | --- | --- | --- | --- | --- | --- |
| first open | 280 / 659 / 151 / 0 | 314 / 873 / 245 / 0 | 269 / 1,086 / 95 / 0 | 266 / 703 / 108 / 0 | 289 / 1,305 / 44 / 0 | 357 / 959 / 64 / 0 |
| receive, backlog | 756 / 4,425 / 13,998 / 254 | 5,776 / 17,421 / 234,627 / 2,203 | 632 / 2,880 / 10,830 / 39 | 11,173 / 30,113 / 359,961 / 215 | 538 / 2,264 / 10,854 / 36 | 5,357 / 10,333 / 196,015 / 134 |
| receive, nothing new | 293 / 1,813 / 189 / 7 | 374 / 1,843 / 1,734 / 29 | 10.0 / 305 / 72 / 6 | 64 / 410 / 3,646 / 29 | 25 / 400 / 123 / 6 | 91 / 395 / 221 / 24 |
| status | 258 / 647 / 154 / 0 | 269 / 382 / 247 / 0 | 2.0 / 4.7 / 71 / 0 | 4.5 / 4.7 / 154 / 0 | 2.3 / 3.7 / 63 / 0 | 5.5 / 22 / 150 / 0 |
| outbox | 272 / 758 / 87 / 0 | 275 / 597 / 107 / 0 | 0.2 / 0.5 / 5 / 0 | 0.3 / 1.4 / 4 / 0 | 0.3 / 0.4 / 3 / 0 | 0.6 / 0.7 / 3 / 0 |
| invite | 228 / 706 / 95 / 0 | 281 / 420 / 125 / 0 | 0.3 / 0.6 / 11 / 0 | 0.7 / 0.9 / 10 / 0 | 0.5 / 0.6 / 6 / 0 | 1.0 / 4.2 / 11 / 0 |
| contact list | 277 / 864 / 411 / 0 | 297 / 484 / 3,440 / 0 | 5.7 / 22 / 220 / 0 | 67 / 127 / 2,227 / 0 | 5.7 / 9.3 / 216 / 0 | 73 / 185 / 2,221 / 0 |
| contact verify | 262 / 1,221 / 92 / 0 | 257 / 449 / 113 / 0 | 0.9 / 1.1 / 5 / 0 | 0.8 / 4.4 / 5 / 0 | 0.5 / 0.7 / 3 / 0 | 0.8 / 7.4 / 4 / 0 |
| mailbox list | 271 / 516 / 94 / 0 | 288 / 358 / 141 / 0 | 0.7 / 1.9 / 4 / 0 | 1.4 / 4.5 / 4 / 0 | 0.2 / 0.3 / 3 / 0 | 1.1 / 1.3 / 3 / 0 |
| group show | 212 / 431 / 122 / 0 | 301 / 842 / 427 / 0 | 0.8 / 1.0 / 10 / 0 | 7.1 / 10 / 48 / 0 | 0.6 / 0.6 / 7 / 0 | 7.8 / 26 / 44 / 0 |
| mailbox | 249 / 557 / 94 / 0 | 237 / 774 / 141 / 0 |  |  |  |  |
| history, all | 321 / 880 / 4,694 / 0 | 1,408 / 3,339 / 47,192 / 0 | 65 / 141 / 2,265 / 0 | 633 / 1,860 / 23,770 / 0 | 86 / 205 / 2,250 / 0 | 1,313 / 3,415 / 23,626 / 0 |
| history, page | 260 / 775 / 173 / 0 | 288 / 574 / 214 / 0 | 1.0 / 2.2 / 3 / 0 | 1.4 / 6.8 / 95 / 0 | 2.3 / 3.1 / 3 / 0 | 15 / 23 / 43 / 0 |
| history, earlier page | 199 / 287 / 185 / 0 | 255 / 548 / 220 / 0 | 1.2 / 8.2 / 2 / 0 | 1.9 / 5.3 / 89 / 0 | 1.6 / 1.8 / 3 / 0 | 2.9 / 7.3 / 24 / 0 |
| history, search | 275 / 486 / 2,204 / 0 | 895 / 1,329 / 22,916 / 0 | 61 / 201 / 4 / 0 | 501 / 1,271 / 22,637 / 0 | 54 / 95 / 3 / 0 | 946 / 2,319 / 21,605 / 0 |
| history export | 268 / 517 / 389 / 2 | 359 / 702 / 3,130 / 2 | 15 / 41 / 284 / 0 | 78 / 268 / 2,716 / 0 | 9.1 / 12 / 256 / 0 | 118 / 276 / 2,585 / 0 |
| send, cost | 373 / 909 / 219 / 0 | 306 / 511 / 783 / 0 | 3.4 / 7.3 / 122 / 0 | 6.6 / 18 / 219 / 0 | 1.3 / 4.2 / 3 / 0 | 6.9 / 11 / 111 / 0 |
| directory export | 355 / 935 / 87 / 2 | 304 / 515 / 106 / 2 |  |  | 0.2 / 0.3 / 3 / 0 | 0.3 / 0.4 / 3 / 0 |
| directory import | 264 / 592 / 88 / 0 | 246 / 477 / 107 / 0 |  |  | 0.4 / 0.4 / 3 / 0 | 2.2 / 2.3 / 3 / 0 |
| completions | 15 / 32 / 32 / 0 | 15 / 48 / 32 / 0 |  |  |  |  |
| voucher add | 261 / 604 / 197 / 6 | 256 / 391 / 297 / 6 | 8.2 / 82 / 92 / 2 | 11 / 34 / 168 / 2 | 6.5 / 22 / 30 / 2 | 10 / 31 / 34 / 2 |
| send | 290 / 485 / 515 / 9 | 303 / 1,449 / 646 / 9 | 11 / 148 / 206 / 4 | 9.5 / 64 / 305 / 4 | 12 / 67 / 210 / 4 | 13 / 75 / 222 / 4 |
| send, long text | 305 / 769 / 656 / 9 | 343 / 613 / 2,135 / 9 | 17 / 233 / 299 / 4 | 47 / 136 / 1,190 / 4 | 16 / 107 / 268 / 4 | 68 / 178 / 1,130 / 4 |
| resend | 400 / 725 / 419 / 9 | 301 / 1,349 / 544 / 9 | 6.6 / 67 / 155 / 4 | 16 / 82 / 201 / 4 | 9.8 / 82 / 156 / 4 | 15 / 50 / 172 / 4 |
| send, file | 2,109 / 7,058 / 32,713 / 281 | 18,478 / 44,357 / 387,232 / 2,723 | 2,264 / 7,554 / 34,883 / 296 | 19,107 / 45,376 / 393,324 / 2,709 | 2,027 / 11,018 / 36,255 / 366 | 23,906 / 59,155 / 402,229 / 3,371 |
| list create | 268 / 874 / 178 / 6 | 292 / 712 / 434 / 6 | 1.9 / 24 / 33 / 1 | 4.2 / 12 / 105 / 1 | 1.4 / 21 / 35 / 1 | 7.3 / 24 / 103 / 1 |
| list add | 202 / 452 / 102 / 6 | 271 / 599 / 125 / 6 | 2.2 / 4.6 / 12 / 1 | 1.2 / 8.2 / 14 / 1 | 0.9 / 19 / 5 / 1 | 1.6 / 9.1 / 5 / 1 |
| list drop | 243 / 657 / 102 / 6 | 236 / 457 / 125 / 6 | 1.3 / 2.2 / 19 / 1 | 1.2 / 6.5 / 13 / 1 | 0.7 / 14 / 5 / 1 | 2.0 / 31 / 5 / 1 |
| list show | 235 / 446 / 108 / 0 | 276 / 593 / 280 / 0 | 0.8 / 7.7 / 24 / 0 | 1.7 / 4.4 / 191 / 0 | 0.6 / 0.9 / 28 / 0 | 4.6 / 13 / 188 / 0 |
| send, list | 314 / 945 / 2,047 / 35 | 951 / 3,267 / 20,798 / 279 | 64 / 400 / 1,502 / 28 | 533 / 1,882 / 19,901 / 280 | 51 / 408 / 1,455 / 28 | 794 / 2,068 / 19,058 / 274 |
| list remove | 219 / 640 / 496 / 9 | 284 / 1,017 / 756 / 9 | 21 / 275 / 1,236 / 7 | 14 / 116 / 1,401 / 7 | 16 / 124 / 1,290 / 7 | 32 / 198 / 2,028 / 7 |
| send, group | 276 / 615 / 1,819 / 33 | 982 / 2,839 / 19,377 / 276 | 77 / 837 / 1,397 / 29 | 623 / 2,257 / 16,411 / 272 | 63 / 347 / 1,378 / 29 | 853 / 2,598 / 15,615 / 272 |
| group create | 331 / 1,721 / 1,893 / 35 | 846 / 2,551 / 19,206 / 279 | 75 / 398 / 1,451 / 28 | 549 / 1,502 / 18,439 / 277 | 62 / 608 / 1,378 / 28 | 868 / 2,869 / 17,998 / 274 |
| group add | 280 / 808 / 440 / 9 | 309 / 698 / 875 / 9 | 13 / 69 / 189 / 4 | 18 / 46 / 337 / 11 | 12 / 142 / 176 / 4 | 20 / 62 / 238 / 4 |
| group remove | 298 / 659 / 1,717 / 33 | 878 / 2,401 / 18,526 / 276 | 71 / 280 / 1,379 / 28 | 587 / 1,423 / 18,678 / 290 | 64 / 442 / 1,354 / 28 | 873 / 2,239 / 17,386 / 274 |
| group accept | 273 / 511 / 453 / 9 | 294 / 727 / 567 / 9 | 12 / 99 / 194 / 4 | 9.2 / 43 / 245 / 5 | 8.5 / 148 / 176 / 4 | 14 / 53 / 215 / 4 |
| group rename | 240 / 463 / 149 / 6 | 297 / 557 / 199 / 6 | 2.6 / 15 / 20 / 1 | 2.6 / 15 / 48 / 1 | 1.6 / 28 / 32 / 1 | 2.1 / 5.4 / 34 / 1 |
| timer set | 357 / 1,310 / 1,868 / 35 | 895 / 2,579 / 18,734 / 276 | 64 / 173 / 1,414 / 28 | 627 / 1,951 / 19,358 / 286 | 61 / 437 / 1,342 / 28 | 822 / 2,385 / 17,625 / 274 |
| timer clear | 317 / 542 / 1,780 / 33 | 952 / 3,265 / 18,131 / 282 | 71 / 237 / 1,377 / 28 | 617 / 1,763 / 18,810 / 299 | 60 / 336 / 1,377 / 28 | 865 / 2,300 / 17,508 / 274 |
| confirmations | 253 / 474 / 408 / 9 | 260 / 890 / 757 / 9 | 2.9 / 27 / 44 / 1 | 6.3 / 20 / 56 / 1 | 1.7 / 26 / 37 / 1 | 6.1 / 11 / 52 / 1 |
| group leave | 349 / 1,013 / 1,907 / 35 | 1,061 / 3,268 / 18,655 / 285 | 56 / 119 / 1,464 / 28 | 839 / 2,681 / 19,695 / 292 | 57 / 651 / 1,389 / 28 | 1,042 / 3,127 / 16,898 / 280 |
| group delete | 272 / 519 / 1,104 / 5 | 403 / 657 / 11,209 / 9 | 17 / 108 / 973 / 3 | 128 / 227 / 9,545 / 7 | 17 / 189 / 991 / 3 | 181 / 368 / 9,736 / 7 |
| contact add | 271 / 672 / 249 / 6 | 267 / 597 / 309 / 6 | 2.5 / 18 / 53 / 2 | 2.8 / 7.9 / 65 / 2 | 2.1 / 16 / 46 / 2 | 4.5 / 25 / 60 / 2 |
| contact rename | 228 / 717 / 179 / 6 | 276 / 784 / 214 / 6 | 1.4 / 4.5 / 38 / 1 | 1.7 / 3.1 / 38 / 1 | 1.5 / 13 / 29 / 1 | 2.6 / 5.3 / 31 / 1 |
| contact block | 260 / 644 / 124 / 6 | 283 / 1,331 / 152 / 6 | 1.0 / 3.1 / 17 / 1 | 1.5 / 8.6 / 19 / 1 | 1.2 / 7.5 / 12 / 1 | 1.7 / 3.8 / 18 / 1 |
| contact unblock | 220 / 631 / 106 / 6 | 279 / 423 / 130 / 6 | 1.4 / 10 / 11 / 1 | 1.2 / 5.5 / 11 / 1 | 1.1 / 8.2 / 5 / 1 | 1.2 / 4.1 / 5 / 1 |
| contact accept | 228 / 538 / 207 / 6 | 243 / 549 / 250 / 6 | 2.4 / 5.0 / 52 / 1 | 1.7 / 3.1 / 52 / 1 | 1.7 / 11 / 47 / 1 | 2.2 / 4.0 / 46 / 1 |
| contact remove | 247 / 753 / 223 / 5 | 258 / 394 / 257 / 5 | 2.9 / 6.1 / 126 / 3 | 3.5 / 24 / 129 / 3 | 3.5 / 52 / 127 / 3 | 4.0 / 11 / 127 / 3 |
| invite, single use | 223 / 447 / 164 / 6 | 269 / 407 / 175 / 6 | 1.6 / 2.7 / 21 / 2 | 1.9 / 11 / 23 / 2 | 2.1 / 31 / 14 / 2 | 2.8 / 5.5 / 14 / 2 |
| join | 204 / 512 / 526 / 11 | 270 / 463 / 649 / 10 | 11 / 74 / 217 / 5 | 11 / 38 / 231 / 5 | 12 / 199 / 199 / 5 | 25 / 183 / 501 / 8 |
| mailbox create | 218 / 429 / 220 / 6 | 265 / 310 / 278 / 6 | 2.1 / 3.6 / 40 / 1 | 2.5 / 3.5 / 39 / 1 | 2.0 / 54 / 39 / 1 | 2.2 / 9.0 / 39 / 1 |
| mailbox publish | 218 / 592 / 138 / 6 | 274 / 782 / 193 / 6 | 3.4 / 11 / 24 / 1 | 1.6 / 5.9 / 38 / 1 | 1.9 / 16 / 20 / 1 | 1.9 / 2.7 / 32 / 1 |
| mailbox move | 295 / 1,327 / 423 / 10 | 317 / 414 / 909 / 10 | 1.7 / 17 / 24 / 1 | 1.4 / 16 / 25 / 1 | 1.5 / 17 / 17 / 1 | 1.9 / 8.4 / 17 / 1 |
| mailbox reports | 268 / 578 / 149 / 6 | 272 / 865 / 198 / 6 | 1.5 / 2.1 / 26 / 1 | 1.9 / 11 / 20 / 1 | 1.0 / 8.0 / 13 / 1 | 1.0 / 2.3 / 11 / 1 |
| mailbox retire | 232 / 843 / 151 / 6 | 249 / 394 / 211 / 6 | 0.7 / 1.1 / 19 / 1 | 2.2 / 13 / 24 / 1 | 1.0 / 7.4 / 15 / 1 | 1.5 / 16 / 15 / 1 |
| passphrase change | 617 / 1,536 / 109 / 5 | 785 / 2,930 / 130 / 5 | 441 / 1,374 / 330 / 11 | 496 / 1,202 / 1,063 / 53 | 554 / 1,483 / 146 / 4 | 750 / 2,575 / 344 / 4 |
| backup | 556 / 2,167 / 3,748 / 2 | 1,559 / 5,253 / 121,184 / 2 | 519 / 1,930 / 4,073 / 10 | 1,613 / 3,687 / 123,306 / 38 | 374 / 1,096 / 3,674 / 0 | 2,020 / 5,488 / 121,194 / 0 |
| restore | 642 / 1,708 / 9,097 / 25 | 2,561 / 4,972 / 135,515 / 28 |  |  | 712 / 2,268 / 8,611 / 19 | 3,246 / 7,230 / 133,245 / 22 |
| init | 238 / 668 / 132 / 20 | 250 / 467 / 132 / 20 |  |  | 275 / 668 / 98 / 20 | 444 / 855 / 98 / 20 |
| join, new identity | 369 / 1,756 / 413 / 36 | 481 / 1,423 / 419 / 36 |  |  | 335 / 1,071 / 119 / 22 | 481 / 916 / 121 / 22 |
| issuer status | 15 / 91 / 38 / 0 | 13 / 39 / 38 / 0 |  |  |  |  |
| issuer voucher | 11 / 29 / 39 / 2 | 11 / 83 / 39 / 2 |  |  |  |  |
| issuer vouchers | 15 / 56 / 345 / 0 | 37 / 87 / 3,045 / 0 |  |  |  |  |
| issuer label | 11 / 22 / 47 / 2 | 22 / 74 / 47 / 2 |  |  |  |  |
| issuer refill | 13 / 27 / 47 / 2 | 21 / 69 / 47 / 2 |  |  |  |  |
| issuer limit | 14 / 47 / 47 / 2 | 19 / 51 / 47 / 2 |  |  |  |  |
| issuer expire | 15 / 38 / 49 / 2 | 21 / 37 / 49 / 2 |  |  |  |  |
| issuer revoke | 16 / 74 / 36 / 4 | 21 / 44 / 36 / 4 |  |  |  |  |
| ledger status | 62 / 82 / 40 / 0 | 61 / 119 / 43 / 0 |  |  |  |  |
| ledger relays | 81 / 187 / 111 / 0 | 89 / 368 / 120 / 0 |  |  |  |  |
| ledger claims | 71 / 174 / 95 / 0 | 70 / 194 / 97 / 0 |  |  |  |  |
| ledger balances | 51 / 159 / 92 / 0 | 67 / 240 / 94 / 0 |  |  |  |  |
| ledger committee | 52 / 131 / 49 / 0 | 66 / 151 / 45 / 0 |  |  |  |  |
| ledger votes | 47 / 107 / 40 / 0 | 62 / 172 / 40 / 0 |  |  |  |  |
| ledger directory | 52 / 108 / 45 / 2 | 61 / 176 / 52 / 2 |  |  |  |  |
| relay status | 10 / 27 / 40 / 0 | 11 / 26 / 40 / 0 |  |  |  |  |
| proxy set | 457 / 1,092 / 157 / 8 | 382 / 805 / 163 / 8 | 160 / 356 / 42 / 4 | 229 / 325 / 127 / 7 | 258 / 768 / 34 / 5 | 294 / 516 / 39 / 5 |
| outbox, pending | 291 / 597 / 235 / 0 | 276 / 487 / 1,598 / 0 | 6.1 / 33 / 3 / 0 | 54 / 164 / 5 / 0 | 9.2 / 44 / 121 / 0 | 73 / 176 / 1,013 / 0 |
| status, pending | 269 / 500 / 204 / 0 | 347 / 1,289 / 1,138 / 0 | 7.4 / 39 / 63 / 0 | 55 / 131 / 24 / 0 | 8.5 / 48 / 69 / 0 | 66 / 180 / 45 / 0 |
| proxy clear | 460 / 716 / 127 / 8 | 568 / 1,087 / 152 / 8 | 233 / 1,339 / 25 / 4 | 219 / 915 / 31 / 4 | 268 / 1,232 / 26 / 4 | 355 / 2,254 / 29 / 4 |
| receive, pending outbox | 684 / 2,957 / 6,736 / 170 | 3,695 / 13,538 / 83,203 / 1,581 | 307 / 1,465 / 7,072 / 142 | 3,611 / 15,143 / 94,132 / 1,606 | 319 / 3,016 / 7,052 / 163 | 4,612 / 23,017 / 82,022 / 1,600 |
| history delete | 220 / 395 / 251 / 5 | 309 / 550 / 211 / 5 | 22 / 487 / 611 / 5 | 17 / 52 / 984 / 4 | 9.0 / 134 / 527 / 3 | 15 / 50 / 513 / 3 |
| history clear | 546 / 1,001 / 20,804 / 9 | 3,372 / 8,107 / 328,355 / 9 | 243 / 989 / 18,805 / 7 | 3,720 / 8,981 / 325,664 / 8 | 235 / 517 / 20,540 / 8 | 4,537 / 14,511 / 325,537 / 8 |
| recovery create | 1,169 / 3,409 / 14,786 / 353 | 9,036 / 26,250 / 174,600 / 3,348 | 15 / 27 / 642 / 1 | 303 / 638 / 7,304 / 2 | 17 / 27 / 640 / 2 | 317 / 958 / 7,345 / 2 |
| receive, after recovery create | 319 / 3,252 / 682 / 9 | 548 / 2,146 / 4,629 / 31 | 742 / 5,595 / 17,601 / 357 | 10,186 / 33,580 / 196,972 / 3,517 | 733 / 5,145 / 14,431 / 350 | 12,686 / 61,519 / 166,224 / 3,398 |
| recover, dry run | 293 / 578 / 209 / 0 | 268 / 505 / 1,073 / 0 | 5.7 / 50 / 108 / 0 | 25 / 59 / 942 / 0 | 2.7 / 19 / 110 / 0 | 23 / 58 / 955 / 0 |
| recover | 1,153 / 16,843 / 18,864 / 438 | 11,541 / 36,919 / 223,756 / 4,292 | 1,075 / 19,490 / 20,707 / 477 | 4,802 / 18,556 / 81,073 / 1,356 | 887 / 24,372 / 18,193 / 428 | 16,578 / 76,162 / 215,126 / 4,319 |
| wipe | 18 / 73 / 1,436 / 4 | 71 / 266 / 13,801 / 4 | 7.9 / 42 / 1,443 / 8 |  | 18 / 59 / 3,420 / 7 | 63 / 159 / 15,769 / 7 |
| subscribe |  |  | 1.3 / 15 / 4 / 0 | 0.8 / 7.5 / 4 / 0 | 0.2 / 0.4 / 3 / 0 | 0.3 / 0.4 / 7 / 0 |
| proxy show |  |  | 0.9 / 7.1 / 3 / 0 | 0.5 / 0.7 / 6 / 0 |  |  |
| recovery generate |  |  | 0.9 / 20 / 2 / 0 | 1.0 / 1.1 / 3 / 0 | 2.6 / 2.7 / 3 / 0 | 0.6 / 0.7 / 3 / 0 |
| Client.read_event_log |  |  |  |  | 5.3 / 14 / 15 / 0 | 6.9 / 12 / 39 / 0 |
| Client.draw_poll_delay |  |  |  |  | 0.6 / 0.8 / 5 / 0 | 0.8 / 6.9 / 7 / 0 |
| Client.requires_recovery |  |  |  |  | 0.2 / 0.4 / 3 / 0 | 0.3 / 0.5 / 3 / 0 |
| generate_passphrase |  |  |  |  | 21 / 33 / 3 / 0 | 26 / 34 / 3 / 0 |
| is_passphrase_guessable |  |  |  |  | 2.7 / 2.8 / 3 / 0 | 4.5 / 8.6 / 3 / 0 |
| export_store_key |  |  |  |  | 223 / 366 / 10 / 0 | 400 / 1,003 / 11 / 0 |
| Client.open_with_key |  |  |  |  | 1.5 / 2.1 / 34 / 0 | 3.1 / 9.6 / 54 / 0 |
| Client.confirm_contact_list |  |  |  |  | 0.2 / 2.1 / 3 / 0 | 0.5 / 0.7 / 3 / 0 |
| Client.add_voucher |  |  |  |  | 0.6 / 1.2 / 5 / 1 | 1.4 / 4.1 / 5 / 1 |
| Client.refill_tokens |  |  |  |  | 0.4 / 0.5 / 18 / 0 | 1.1 / 5.4 / 20 / 0 |
| Client.send |  |  |  |  | 9.5 / 26 / 187 / 4 | 13 / 43 / 204 / 4 |
| Client.publish_mailbox |  |  |  |  | 1.2 / 43 / 5 / 1 | 1.8 / 13 / 5 / 1 |
| Client.suspend |  |  |  |  | 0.3 / 0.5 / 4 / 0 | 0.8 / 6.4 / 4 / 0 |

## Against a67b550

Each version wrote its own data, and that of 3a5b44e8 also has the groups and the file. The two ran side by side, three times at the usual size and only once at the large one, at a load average of up to 250.
The cells are as above, with medians and the range of the CPU time. The fix of the routes is later than 3a5b44e8.

Pages of the history, `contact remove`, a backlog's syncs and the outbox have become cheaper. By the counts, `contact list` reads twice as much, a send to a list makes 40% more reads and writes but a third fewer syncs,
and `history clear` and `restore` make a quarter more, which matches the indexes of format 4.

| Operation | a67b550, usual | 3a5b44e8, usual | a67b550, large | 3a5b44e8, large |
| --- | --- | --- | --- | --- |
| first open | 323 (316–391) / 826 / 96 / 0 | 357 (301–398) / 979 / 122 / 0 | 376 / 763 / 139 / 0 | 368 / 1,780 / 226 / 0 |
| receive, backlog | 1,393 (1,223–1,398) / 48,187 / 13,114 / 629 | 1,101 (1,009–1,104) / 22,486 / 12,364 / 239 | 10,838 / 398,386 / 236,885 / 6,170 | 10,101 / 244,595 / 241,961 / 2,224 |
| receive, nothing new | 471 (431–475) / 5,545 / 1,463 / 11 | 411 (378–522) / 4,231 / 1,190 / 10 | 469 / 3,760 / 401 / 25 | 400 / 3,213 / 1,451 / 30 |
| status | 352 (343–386) / 936 / 101 / 0 | 352 (316–438) / 914 / 123 / 0 | 434 / 700 / 152 / 0 | 398 / 788 / 233 / 0 |
| outbox | 411 (383–429) / 3,805 / 83 / 0 | 370 (339–467) / 821 / 85 / 0 | 348 / 781 / 109 / 0 | 326 / 641 / 106 / 0 |
| invite | 329 (299–381) / 1,749 / 87 / 0 | 383 (370–409) / 969 / 92 / 0 | 379 / 615 / 116 / 0 | 353 / 924 / 125 / 0 |
| contact list | 376 (310–389) / 848 / 232 / 0 | 464 (312–473) / 1,024 / 415 / 0 | 421 / 1,068 / 1,577 / 0 | 468 / 1,408 / 3,442 / 0 |
| contact verify | 373 (363–411) / 936 / 86 / 0 | 383 (374–388) / 660 / 91 / 0 | 373 / 1,206 / 112 / 0 | 340 / 656 / 111 / 0 |
| mailbox list | 355 (350–366) / 2,237 / 89 / 0 | 362 (300–374) / 780 / 90 / 0 | 394 / 1,810 / 156 / 0 | 361 / 688 / 142 / 0 |
| mailbox | 364 (346–467) / 1,263 / 89 / 0 | 415 (384–462) / 756 / 90 / 0 | 350 / 764 / 156 / 0 | 362 / 1,145 / 142 / 0 |
| history, all | 413 (327–424) / 851 / 4,455 / 0 | 425 (406–456) / 936 / 4,641 / 0 | 1,299 / 5,187 / 62,760 / 0 | 1,252 / 5,316 / 47,422 / 0 |
| history, page | 367 (346–421) / 1,030 / 2,074 / 0 | 362 (339–463) / 981 / 167 / 0 | 535 / 2,363 / 19,384 / 0 | 388 / 1,272 / 211 / 0 |
| history, earlier page | 373 (340–474) / 967 / 2,042 / 0 | 368 (344–400) / 1,068 / 177 / 0 | 533 / 2,571 / 19,042 / 0 | 428 / 1,055 / 215 / 0 |
| directory export | 302 (279–358) / 783 / 82 / 2 | 425 (409–468) / 1,783 / 85 / 2 | 287 / 1,098 / 108 / 2 | 455 / 1,014 / 105 / 2 |
| directory import | 324 (303–360) / 727 / 83 / 0 | 381 (338–382) / 760 / 86 / 0 | 412 / 751 / 109 / 0 | 384 / 732 / 106 / 0 |
| completions | 17 (17–19) / 105 / 32 / 0 | 19 (18–22) / 86 / 32 / 0 | 17 / 52 / 32 / 0 | 25 / 53 / 32 / 0 |
| voucher add | 342 (325–490) / 1,876 / 150 / 7 | 478 (345–498) / 1,635 / 161 / 6 | 384 / 1,613 / 234 / 8 | 390 / 926 / 285 / 6 |
| send | 360 (344–373) / 2,131 / 559 / 9 | 437 (433–504) / 1,676 / 480 / 8 | 466 / 1,340 / 713 / 9 | 467 / 1,630 / 677 / 8 |
| send, long text | 364 (351–505) / 2,686 / 703 / 9 | 405 (393–413) / 2,383 / 592 / 9 | 464 / 1,458 / 2,166 / 9 | 497 / 3,479 / 1,616 / 7 |
| resend | 422 (350–540) / 1,906 / 289 / 9 | 492 (402–514) / 2,336 / 402 / 8 | 354 / 1,780 / 384 / 10 | 388 / 2,890 / 1,209 / 11 |
| list create | 347 (335–423) / 1,243 / 139 / 6 | 418 (349–450) / 1,094 / 154 / 6 | 365 / 1,204 / 360 / 6 | 385 / 1,564 / 437 / 6 |
| list show | 360 (327–390) / 1,124 / 98 / 0 | 397 (395–423) / 667 / 106 / 0 | 319 / 1,449 / 232 / 0 | 377 / 1,781 / 271 / 0 |
| send, list | 490 (486–543) / 6,740 / 1,582 / 32 | 540 (531–607) / 5,022 / 1,960 / 23 | 1,115 / 7,494 / 13,970 / 276 | 1,594 / 18,295 / 19,474 / 189 |
| list remove | 420 (295–487) / 1,015 / 673 / 8 | 388 (342–388) / 1,928 / 828 / 8 | 350 / 676 / 153 / 5 | 363 / 811 / 439 / 9 |
| contact add | 386 (349–429) / 1,927 / 135 / 6 | 373 (352–400) / 1,171 / 222 / 6 | 431 / 1,575 / 201 / 6 | 369 / 917 / 324 / 6 |
| contact rename | 314 (297–387) / 808 / 111 / 6 | 411 (365–417) / 1,619 / 174 / 6 | 287 / 617 / 156 / 6 | 392 / 776 / 221 / 6 |
| contact block | 390 (352–450) / 2,012 / 100 / 6 | 384 (382–424) / 1,212 / 180 / 7 | 485 / 1,705 / 129 / 6 | 462 / 2,213 / 532 / 7 |
| contact unblock | 343 (327–389) / 1,412 / 101 / 6 | 365 (356–373) / 1,378 / 121 / 6 | 371 / 1,782 / 131 / 6 | 393 / 1,130 / 145 / 6 |
| contact remove | 459 (449–483) / 5,615 / 3,667 / 5 | 397 (328–510) / 1,643 / 482 / 5 | 1,407 / 5,831 / 67,723 / 5 | 486 / 2,752 / 6,676 / 5 |
| mailbox create | 375 (330–389) / 1,463 / 139 / 6 | 420 (321–432) / 1,641 / 200 / 6 | 329 / 1,946 / 235 / 6 | 352 / 989 / 294 / 6 |
| mailbox publish | 379 (365–401) / 1,774 / 122 / 6 | 401 (351–411) / 1,644 / 131 / 6 | 431 / 871 / 210 / 6 | 328 / 558 / 193 / 6 |
| mailbox move | 392 (387–398) / 1,566 / 593 / 9 | 433 (345–460) / 2,963 / 424 / 10 | 471 / 1,375 / 1,149 / 9 | 476 / 1,240 / 800 / 9 |
| mailbox retire | 362 (358–374) / 1,479 / 133 / 6 | 362 (333–373) / 998 / 165 / 6 | 433 / 1,660 / 237 / 6 | 401 / 2,059 / 228 / 6 |
| passphrase change | 902 (878–933) / 3,013 / 102 / 5 | 1,016 (1,003–1,089) / 2,690 / 107 / 5 | 938 / 3,596 / 129 / 5 | 1,144 / 2,764 / 126 / 5 |
| backup | 662 (557–674) / 2,034 / 3,020 / 2 | 815 (752–1,044) / 2,540 / 3,401 / 2 | 1,521 / 4,109 / 106,124 / 2 | 1,475 / 7,486 / 118,106 / 2 |
| restore | 803 (725–914) / 3,083 / 6,560 / 17 | 1,062 (799–1,141) / 5,113 / 7,973 / 25 | 3,081 / 18,923 / 92,417 / 20 | 2,983 / 21,860 / 118,474 / 30 |
| init | 388 (367–424) / 3,126 / 104 / 15 | 365 (343–423) / 2,072 / 132 / 20 | 324 / 1,629 / 104 / 15 | 397 / 2,160 / 132 / 20 |
| relay status | 17 (16–18) / 154 / 40 / 0 | 18 (17–23) / 109 / 42 / 0 | 18 / 149 / 40 / 0 | 46 / 95 / 42 / 0 |
| proxy set | 588 (576–611) / 2,270 / 121 / 8 | 728 (601–811) / 1,596 / 167 / 8 | 723 / 4,423 / 150 / 8 | 735 / 2,311 / 159 / 8 |
| outbox, pending | 331 (286–366) / 1,151 / 227 / 0 | 450 (304–456) / 2,554 / 990 / 3 | 366 / 839 / 1,550 / 0 | 466 / 1,267 / 1,948 / 0 |
| status, pending | 359 (331–378) / 1,203 / 193 / 0 | 354 (333–372) / 550 / 250 / 0 | 419 / 718 / 1,068 / 0 | 429 / 1,974 / 1,533 / 0 |
| proxy clear | 557 (543–645) / 2,099 / 119 / 8 | 720 (646–838) / 3,157 / 125 / 8 | 681 / 2,505 / 149 / 8 | 790 / 1,355 / 148 / 8 |
| receive, pending outbox | 966 (883–969) / 12,616 / 14,706 / 165 | 908 (902–944) / 10,759 / 7,253 / 115 | 5,274 / 45,748 / 193,354 / 1,568 | 4,569 / 43,365 / 81,426 / 1,076 |
| history delete | 357 (356–425) / 1,248 / 140 / 5 | 465 (447–479) / 1,854 / 239 / 5 | 289 / 551 / 3,499 / 5 | 447 / 1,495 / 4,562 / 8 |
| history clear | 670 (528–715) / 5,037 / 15,375 / 5 | 865 (612–875) / 11,101 / 18,990 / 9 | 2,096 / 4,403 / 236,615 / 5 | 3,700 / 45,360 / 297,190 / 9 |
