# N701: A replacement does not report delivered rows that the old version cannot recompute

Status: fixed

- **Found by** the tester of the fixes, a model. All nodes were killed before their output was synced, and started with a smaller heap. The query failed at 30 s, although it had delivered up to 90 s.
  The replacement began at 90 s, and readers got 3 of 12 rows and the failure.
- **Cause.** Only the old SQL may compute a span that was delivered as stable, and it no longer fits the quota. `RESUME` with more memory fills the span.
- **Written, and not kept.** A refusal if every replica has stopped before the delivered end. It fills no gap, and `StoppedRecordTest` requires that this replacement [succeeds](K11-replacement-after-lost-disks.md).
- **Test.** `FailureAfterRestartTest.replacementIsRefusedIfTheDeliveredRowsCannotBeRecomputed`, which is expected to fail.
- **Fixed later.** The replacement is [refused](../durable-delivery.md) unless it gives a `start`. The test is now `replacementIsRefusedUntilTheDeliveredRowsAreRecomputed`.
