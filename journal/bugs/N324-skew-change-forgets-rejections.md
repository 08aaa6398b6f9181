# N324: A change of `max_clock_skew` forgot the stored rejections

Status: fixed

Found by the client tester, a model. An agent that had once skipped a late row failed with a conflict at each restart.

**Cause.** Each digest covered the option's value, so that raising it would admit a row that was ahead of the clock.

**Fix.** The digest of a late row no longer depends on it. A row that was ahead is admitted only if its span is not sent yet, and that admission is stored too.

That first still admitted a record that sent rows follow, and so made them late, as the storage tester, a model, found. Such a rejection is now final.

**Tests.** `RepeatedRejectionTest`.
