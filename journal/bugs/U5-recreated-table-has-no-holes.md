# U5: A table that was created again after a restore had no restore time

Status: fixed

Known from the manual, and reproduced in the simulation. The streams of such a table accepted a later span as their first, so lost rows before it left no hole.

**Cause.** Only tables older than the catalog's `RestoreEntry` counted as restored.

**Fix.** The hold exists for repeating lost changes, so a table that is created during it counts as restored too. Its transaction writes the entry again.

**Cost.** A table that is really new needs `has_all_rows` if it is created before `nodes release`.

**The other half,** a stored boundary of `ingest` after another machine has continued the stream, is no matter of the restore. Live input needs a proof of continuity (N2068), and finite files are the user's statement that nothing lies between them and the boundary.

**Test.** `RestoreTimeTest.tableThatIsCreatedAgainDuringTheHoldHasARestoreTime`.
