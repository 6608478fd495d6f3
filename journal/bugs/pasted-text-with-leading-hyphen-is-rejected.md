# `contact add` rejected pasted text that started with a hyphen

- **Found by:** A model tester.
- **Symptom:** A link in a list item or a forwarded email gave "unexpected argument".
- **Cause:** The parser took the text for an option.
- **Fix:** After a usage error, `contact add` is parsed again with such an argument as its text. `allow_hyphen_values` was rejected, because
  a `--mailbox` or `--socks5` after the link would have been ignored as pasted text.
- **Cost:** None. Such text must be one quoted argument.
- **Test:** `accepts_pasted_text_that_starts_with_a_hyphen_and_the_options_after_it`.
