# N2045: Python read `now` and `AWST` as UTC

Status: fixed

- **Found by** the client tester, a model: a subscription began, and a boundary was committed, 8 hours late.
- **Cause.** The client refused known bad forms, and let pandas guess the others.
- **Fix.** Text must match ISO 8601, with `/`, a space or `UTC` permitted. `now` is the UTC clock.
- **Cost.** Undocumented forms such as `2027-Jan-31` are refused.
- **Test.** `test_boundary_text_that_pandas_would_change_is_refused`, `test_now_does_not_depend_on_the_local_zone`.
