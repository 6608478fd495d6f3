# clock-step-renews-allowance

Found by a model that read the code.

- Symptom: for up to 15 s after the issuer's clock stepped into another day, a voucher drew a new allowance or counted as expired.
- Cause: the corrected clock follows a step of the host's clock until its next check.
- Fix: a voucher's terms use the validators' last time, advanced by the monotonic clock.
- Cost: none.
- Test: `a_step_of_the_hosts_clock_renews_no_allowance`.
