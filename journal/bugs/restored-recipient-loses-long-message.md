# Parts were erased before any device had the whole message

**Found by** a model tester, on real processes.

**Symptom.** A device was lost during a download, and its backup could not get the message.

**Cause.** Each part was acknowledged when it was opened.

**Fix.** Acknowledgements wait for the last part in that mailbox, or for the close of the epoch. A stored cursor lets short polls get past the withheld parts. Relays are paid later, and polls refetch those parts meanwhile.

**Test.** The module `long_messages`.

**Cost.** Relays are paid later, and polls fetch the withheld parts again.
