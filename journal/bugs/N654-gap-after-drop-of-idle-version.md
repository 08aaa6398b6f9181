# N654: A dropped query reports a gap for a version that had no output

Status: fixed

- **Found by** `soak 9501815 1 --lifecycle`. It fails in the same way at bac05b94.
- **Symptom.** A query over a stream that was created as paused is replaced by SQL over another table, and dropped 4 s later. Readers get "the record has a gap" instead of "was dropped".
- **Cause.** The boundary came from the trim limit of the new SQL's table. The first version's frontier was still at the beginning, and the drop ended it there. It had delivered no row.
  Why it had not advanced was not traced.
- **Fix.** None was tried.
- **Test.** `LifecycleSimulationTest.droppedVersionOverAPausedStreamReportsNoGap`, which is expected to fail.
- **Closed.** A paused stream now follows the streams of later versions too; see [Fences](../fences.md). The seed no longer has this schedule, so the test is `StatementInOutageTest.versionOverAPausedStreamReachesItsBoundaryAndLeavesNoGap`.
