# A key file with a byte order mark is rejected

- **Found by:** A model tester, on real processes.
- **Symptom:** The error expected exactly what an editor showed in the file.
- **Cause:** Only ASCII whitespace was trimmed.
- **Fix:** Every key file may have the mark of UTF-8, and the error for UTF-16 names that encoding.
- **Cost:** None.
- **Test:** `reads_a_key_file_with_a_byte_order_mark_or_names_its_encoding`.
