# The app sent a text to another contact after a rename

- **Found by:** A model tester, at 9e8cbb76.
- **Symptom:** The user typed to Bob while `contact rename Bob Robert` ran. The rest of the text went to Carol. The fix's tests showed the same after `contact remove`, and that a contact which took over the name got the text or the file.
- **Cause:** The page knew conversations only by name. It closed one whose name was gone, and focused a row, which the next space opened.
- **Fix:** Each conversation has an id. The open view follows it without being rebuilt, and texts, drafts, files and the conversation's dialogs are addressed by it. A removal by another program moves the focus nowhere.
- **Cost:** One more read per such call. A send that coincides with the commit of a rename fails, and keeps its text.
- **Test:** The first four of `composer.test.js`.
