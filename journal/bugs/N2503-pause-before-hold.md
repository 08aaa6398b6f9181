# N2503: A `PAUSE` that waited for a restored cluster's last voter passed the hold

Status: fixed

Found by the history tester, a model, in the fix of N2342. The pause abandoned the span after the backup, and the record had 110 of 200 rows.

**Cause.** The statement read the hold once, from its node's copy, before the first leader had committed it. It then waited for the partition's primary.

**Fix.** The primary reports with the streams' version whether it refuses input after a restore, which includes the time before it has reached the leader. Each change is checked against that version.

**Cost.** A single restored node also refuses such a pause until it has reached the leader.

**Test.** `RestoreTimeTest.pauseThatPrecedesTheFirstLeaderOfARestoredClusterIsRefused`.
