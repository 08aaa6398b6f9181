# U17: the state is `stable` while output is far behind

Status: one cause fixed

- **Found by** the independent check and the record tester, both models. The fixed cause was found by reading `StallDetector`.
- **Symptom.** A reader that takes 15 s for a record is `stable` throughout.
- **Cause.** Each disconnection of a subscription, for a pause or a full spool, started `max_delay` again and forgot the backlog. Replicas that had not answered counted as having no backlog.
  Nothing was checked while the spool was full, and a reader that paused at each event got no status.
- **Fix.** The time since which a subscription is behind survives a disconnection. Undelivered output and silent replicas count as backlog. A change of the status follows the event at which the reader pauses.
- **Cost.** After a pause of over `max_delay`, a reader is `correcting` until a replica has answered.
- **Remaining.** A new subscription is `stable` for up to `max_delay` before it has evidence. After a restart of all nodes on saturated cores, a tester saw `stable` for 1 to 2 s while 37 to 113 s behind.
  From reading an earlier tester's source: it first resends an old segment, which arrives as new input, and a subscriber reads no wall clock.
- **Test.** `SlowReaderSpoolTest.slowReaderIsNotStableWhileItIsFarBehind`. `newReaderOfAnOldRecordIsNotStableAfterASecond` is expected to fail.
