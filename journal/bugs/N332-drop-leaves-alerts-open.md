# N332: after `DROP QUERY`, a false alert was never withdrawn

Status: fixed

The clients tester, a model, found it. `publish --changes` exited with 0 without the retraction of a vetoed alert.

**Cause.** Only a stable event up to the end of time withdrew all alerts, but a dropped record ends with an error.

**Fix.** At that error, the Java and Python subscribers and the publisher withdraw every open alert, and store that. The position stays, so a
later run reports the drop again and repeats nothing. `AALT` 3 has a record type for it. A purge withdraws nothing, because the unread
part of the record is unknown.

**Tests.** `DroppedAlertsTest`, `AlertEncoderTest.aDropRetractsEachOpenAlertOnce` and `test_dropped_alerts.py`.
