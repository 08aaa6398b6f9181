# N3564: `ExpensiveQueryTest` required one of two true causes of a stall

Status: fixed, in the test

- **Found by** CI on a busy machine. It repeated in 7 of 18 runs, and in 2 of 12 at a60d0555.
- **Cause.** The test waited for `stalled` with the query's fragment as the cause. Its source has ended by then. If the replica reports that first, or has computed the later input beside the long step, the status names the source.
- **Tried in vain.** Accepting the source only after tentative output: 2 of 13 runs named it without any.
- **Fix.** The test accepts either cause, and now also requires that the long step has not ended.
