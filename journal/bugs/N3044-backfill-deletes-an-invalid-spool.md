# N3044: A backfill deleted an invalid spool and kept its cursor

Status: fixed

Found by a tester of the agent's fixes, a model. The next follower resumed behind 90 rejected rows, and committed their span as empty.

**Cause.** After a conflict and an exit before the new cursor was stored ([N2984](N2984-cursor-after-a-conflict.md)), only the spool said that the cursor was invalid. A backfill of the same stream deleted that spool.

**Fix.** Each run that opens an invalid spool first marks the cursor of its input as rejected. A followed file is then read from its start. A pipe's capture had the same mistake: its remaining lines now become bad rows, as without the kill. That path has no test.

**Costs.** Earlier releases cannot read a rejected cursor.

**Tests.** `RotationTest.aFileIsReadAgainAfterAKillAtItsConflict`.
