# U17: the state is `stable` while output is far behind

Status: fixed, except for old input that arrives as new, which is [N930](N930-old-input-at-the-live-pace.md), and a new subscription that reaches no replica, which is [N3002](N3002-new-subscription-without-a-replica.md)

- **Found by** the independent check and the record tester, both models. The fixed cause was found by reading `StallDetector`.
- **Symptom.** A reader that takes 15 s for a record is `stable` throughout.
- **Cause.** Each disconnection of a subscription, for a pause or a full spool, started `max_delay` again and forgot the backlog. Replicas that had not answered counted as having no backlog.
  Nothing was checked while the spool was full, and a reader that paused at each event got no status.
- **Fix.** The time since which a subscription is behind survives a disconnection. Undelivered output and silent replicas count as backlog. A change of the status follows the event at which the reader pauses.
- **Cost.** After a pause of over `max_delay`, a reader is `correcting` until a replica has answered.
- **Second cause.** A new subscription was `stable` for `max_delay`, even when it knew of stable output that it had not delivered. It is now `correcting` after 0.8 s, before the initial state is first sent as a keepalive.
  Reporting it at once would add two status events to every read of a short record.
- **Remaining.** After a restart of all nodes on saturated cores, a tester saw `stable` for 1 to 2 s while 37 to 113 s behind.
  From reading an earlier tester's source: it first resends an old segment, which arrives as new input, and a subscriber reads no wall clock.
- **Tests.** `SlowReaderSpoolTest.slowReaderIsNotStableWhileItIsFarBehind` and `newReaderOfAnOldRecordIsNotStableAfterASecond`.
