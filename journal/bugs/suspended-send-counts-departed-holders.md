# suspended-send-counts-departed-holders

- Found by: a model tester, on real processes.
- Symptom: A `send` that was suspended while its holders left reported `saved`, and the message was lost.
- Cause: The [fix for retries](retry-with-old-directory-counts-departed-holders.md) took the acknowledgements of the current attempt as recent.
- Fix: An attempt that has lasted a directory interval by the calendar clock also updates its directory first.
- Cost: Such a send waits for the download, and stays pending if that fails.
- Test: `a_suspended_send_updates_its_directory_before_it_counts_earlier_acknowledgements`. Two versions that withheld the fifth acknowledgement passed without the fix.
