# N2541: A drop did not end while a replica with hung syncs waited at an earlier fence

Status: fixed

Found by the operator tester, a model, in the fix of N2107. Subscriptions got tentative rows for over a minute after the drop, and the record later grew from 73 to 399 rows.

**Cause.** The drain inferred from a replica's frontier that it had missed the drop. One that cannot learn how a fence was resolved stays before the end, like one that is catching up.

**Fix.** A replica reports whether it knows of the drop. If it still does not in a voter's second round, the record ends at a fence. That replaces the inference, and its needless fences.

**Test.** `UnwritableDiskTest.dropEndsTheRecordWhileTheSyncsOfOneReplicaHang`.
