# Input in the app

Testers lost a click, sent a text to the wrong person, and lost texts and drafts.

**Updates wait during a press.** Patching elements in place would keep the click's target, but their listeners close over
the old state. Waiting also covers a target that moves, and the space key.

**The order holds under the pointer without a timeout,** because any timeout brings the race back. A conversation far down
the list therefore shows a new message only in the window's title until the pointer leaves. Touch screens have no hover,
and get only the first rule. Warnings must not wait, so they moved below the list.

**A sent text stays in its field, selected, until the history has it.** Removing it afterwards would have to separate it
from what was typed meanwhile. As a selection, the next keystroke replaces it, and the stored draft then has both.

**A timer erases a stored draft, but not an open field.** With a timer of seconds, a pause for thought would otherwise
erase the text. At first the field stored it again, and so [undid every other erasure too](bugs/app-stores-erased-draft-again.md).
A conditional write would still let a second window store an older version, and a periodic renewal fails in a throttled
tab. Now only an edit writes, and the store marks an expiry. A window that misses both an erasure and a later draft's
expiry keeps showing its old text, which it does not store.

**A conversation has an id.** A name can [pass to another contact](bugs/app-sends-text-to-another-contact-after-rename.md)
between two refreshes, so the page sends, saves and deletes by id.

**Cancel is offered only before the commit.** Cancelling a running send races with its first chunk. So each form has steps
that change nothing, and then hides every way out.

A wrong guess: a recovery's voucher needed no storing, because a failed redemption stores it. A lock during the attempt
dropped it, which the browser test showed. `app.create` now stores it.
