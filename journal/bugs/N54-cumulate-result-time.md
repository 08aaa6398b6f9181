# N54: operators over `CUMULATE` waited for the largest window

Status: fixed

- **Found by** the SQL tester, a model.
- **Symptom.** With the keys `window_start, window_end`, a top-N, an aggregate that names a window column and an outer join emitted up to 59 minutes late.
- **Cause.** Both keys have the same offset range, and the planner took the first. A join likewise took the first of two intervals of width 0.
- **Fix.** A tie goes to the key or interval that can end least after any other (`RowTimes.computeMaxLag`). The join had a second form of the
  mistake: equal `window_start` of an hour counted as narrower than a bound of 1 s on `ts`. Widths are now measured in result time.
- **First attempt.** It compared only the ends for left rows. In 3 of 1,600 generated queries, all joins of `TUMBLE` or `HOP` to `CUMULATE`, the order
  of the keys still changed the result times of a later window.
- **Test.** `ResultTimeTest` (7 cases failed before). `QueryVerifier` requires equal rows and result times for both key orders of each generated query.
