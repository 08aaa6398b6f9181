# N4800: A row of a recovered segment was twice in a side file

Status: fixed

- **Found by** `AgentHandoverTest.anAbandonedRowOfARecoveredSegmentAndOfTheInputIsStoredOnce`, which failed in about 2% of runs under load. The record was right.
- **Cause,** from reading. A side file remembers only the rows before the end of the recovered spools. The run set that end after it had opened the spool, whose source sends at once.
  If the cluster's answer came first, the row was written but not remembered, and the input's equal row added a line.
- **Fix.** The handler of a recovered spool extends that end itself, for abandoned and for refused rows.
- **Test.** `RecoveredSpoolHandlerTest` makes the calls in that order.
