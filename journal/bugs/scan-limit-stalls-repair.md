# Repair stalled in a group of more than 16,384 envelopes

**Found by** a model tester.

**Cause.** A scan stopped at 16,384 incomplete tokens, and always started at the same key. Tokens that could not be repaired, for
lack of a candidate or of disk share, filled every scan.

**Fix.** The next scan starts where the last stopped, and wraps around. Takeover timeouts keep running meanwhile. Unrecoverable tokens
stop no scan, and a retiring relay scans on until it finds a token that needs it.

**Test.** `more_irreparable_tokens_than_a_scan_holds_do_not_stop_the_repair_of_others`.

Apart from this limit, an issuer's used share skips only its own tokens: `an_issuer_over_its_share_does_not_stop_the_repair_of_another`
passed before the fix too.

**Cost.** None known beyond the shared changes of format in the changelog. Not measured separately.
