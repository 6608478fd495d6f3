# The app

A model that played a field coordinator found delivery sound, and could not adopt Gullwing, mainly because it had no app. An earlier study
chose a page in the binary: egui reversed the digits of "14:30" inside Arabic, Slint's licence does not fit, and a hosted page could serve one reporter other code.
This entry has the decisions after that. [The manual](../docs/app.md) has the result and its figures. Only models have used the app.

## Transport

| Option | Result |
| --- | --- |
| One POST per call, as in the study's prototype | Not built. A browser opens 6 connections to a host, and an offline `send` holds one for 30 s, so six unsent messages would stop the page |
| POSTs that return at once, with responses on an event stream | Not built. It needs connection ids of its own |
| **One WebSocket** | Seven small crates. Its end tells the program that the page is closed, which drives the automatic lock |

The page calls the daemon's `call_method` and gets its `Subscription`, so groups, files and timers needed only two additions in Rust: their rows in the list, and `app.wipe`.
The WebSocket library logs its frames at the trace level, which would have put passphrases in `GULLWING_LOG=trace`. Its target is off.

Requests run concurrently, so two quick sends could be committed in either order. The page waits for the notification `submitted` before the next.
The first version sent that after the first poll of the call's future, which relied on `send` committing before it waits. A file fetches its tokens first, so a refusal would have come after
the page had reported success. The notification now follows the store's record of the idempotency key. A test submits 230 messages in one task, and checks their order.

## Unread messages and warnings

| Option | Result |
| --- | --- |
| A read marker per conversation | Not built. A late message is placed before the marker, and would never be unread |
| An index of unread ids | Not built. It needs a hook in each deletion and merge, and costs every client a write per message |
| **The retained events of `receive`** | No new table. They are written with the delivery, and also hold key changes and missing messages across a kill |

The price is that the list reads one record per unread message, and that a daemon's deliveries are never unread.

## Search

It reads every text, 512 per transaction so that deliveries continue. An index of words would have to be encrypted, erased with each message, and able to split Chinese and Thai.
The scan took 12 µs per message in one run and 21 to 28 µs in three later ones, after files were added and on a busier machine; the cause was not isolated. It stops at the first page of matches. That is the app's slowest call on a large store, and an index is the next step if histories grow beyond 100,000.

## The window of messages

The document has at most 100 messages, and one function loads them around whichever is in view. Opening, scrolling, jumping to a result and refreshing are that one call, so the page
merges nothing and cannot disagree with the history's order. It needed `after` in the history query.

A first run, with a linear lookup of conversations and no pause between refreshes, opened a conversation in 131 ms at the median and 195 ms at most. The two changes were not measured separately.
Opening a conversation is bound by the browser. Its main thread takes about 12 ms of script, 21 ms of style and 25 ms of layout, without a GPU, and the store about 0.05 ms per message.
A first render of only the visible messages should remove about half of that, and was not tried.

## The browser

The study asked for a dedicated profile. Its background requests would also show a provider when the app is opened, outside the identity's proxy.

| Attempt | Result in a real window |
| --- | --- |
| Chromium with `--host-resolver-rules` | Works, under a bar that says "Stability and security will suffer" |
| **Chromium with a proxy on port 0** | No such bar. A server on another address of a test namespace got no request |
| Firefox with `--offline` | The same, and loopback works. A new profile opened a second tab with an error, until one preference was set |

The headless tests could show neither fault. A second `gullwing ui` opens another window on the running server. At first it ignored its own `--socks5`, and now refuses one that differs.

## Wrong guesses

- **A text of 64 KiB is cheap to lay out.** One Arabic word of 32,769 letters kept Chromium busy for over 30 s on a loaded machine. Any sender could have written one, so long words get break opportunities.
  Pasting such a word into the composer is still slow.
- **A restored identity can start to receive.** A message that is fetched before `recover` is not marked as possibly forged. The app now waits for the user's answer.
- **A tip line needs a button that polls it.** A poll right after a message shows a relay who reads the mailbox, and the follower polls within a minute anyway. The button was removed.
- **An outage is noticed at once.** With a dead proxy, a running follower had not reported it after 30 s, because a fetch may take 120 s. Messages show that they wait, but the notice is late.
- **A check of the JSON keeps paths from the page.** A tester, also a model, passed the file as an array, which serde accepts for a struct, and sent a local file. The daemon now checks the parsed path.
- **The launch directory is the app's own.** It was removed with all its content, although a data directory can already have one named `app`. Now only its three files are.
- **`contact.add` is the method for "Add contact".** Under an existing name it replaces that contact's link, so the app has `contact.create`.

## The QR decoder

20,000 distorted and damaged codes caused no panic in `rqrr`. Freely placed finder patterns (`experiments/qr-decoder-fuzz`) failed an assertion at seed 25,917, which would have
ended the app. Its source has further assertions that an image can reach, and a search whose length the image chooses, so a patch of that one was rejected. A child process decodes
each image, for at most 10 s. A frame of 1,280 × 720 pixels then takes 100 to 220 ms from the page.

The library missed all 25 invitations in a frame that was rotated by 0.04 rad, and none at 0.05 or 0.06. That is the likely cause of one failure of the camera's test, whose frame
does not move. The child now tries four scales.

## The coordinator's week

`week.test.js` plays it, and replaces the tests of groups and tip lines. Its screenshots, and reading the screens as its user, showed these faults:

- A removal turned the confirmations of earlier messages into "0 of 2 confirmed". A copy now records that a member has confirmed it.
- The warning about a member said to open that conversation, and its button opened the list of members.
- An administrator could ask for immediate confirmations only after the invitations had left, and had to tick each of 15 contacts.
- A block did not say that it ends a membership, a group's waiting copies gave no reason, and a form's error stayed after its correction.
- An arriving file was invisible. Its descriptor comes last, so each chunk now has their number, in two bytes of the former index. The page asks twice a second: an event per chunk would also reach every `receive`.

## Not done

- No screen reader, touch screen, camera or microphone was real, and no translation exists.
