# N3000: each open cursor keeps the reference tables of an old catalog

Status: fixed for the tables that a statement does not read. 322e186d has it too.

- **Found by** the tester of the runtime, a model, on a real process.
- **Symptom.** 50 idle cursors, each opened after another load of a reference table of 3 MB, ended a node of 256 MiB.
- **Cause.** A statement keeps the catalog snapshot of its start, and with it every entry that has been replaced since.
- **Fix.** Its snapshot has only the reference tables that it reads.
- **Remaining.** From reading, and not reproduced: old versions of other large entries, such as a table with tens of thousands of streams, and the old table that a bound portal has yet to read, are still not counted.
- **Cost.** In a catalog with reference tables, the first statement of each catalog version copies the map of entries; see [N3003](N3003-portals-copy-the-catalog.md).
- **Test.** `SelectProcessTest.openCursorsKeepNoDroppedReferenceTable`.
