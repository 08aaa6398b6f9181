# N3211: A closed spool was reported as damaged

Status: fixed

- **Found by** a tester of the agent's fixes, a model, in the log of an agent that was ending, and later in that of `IngestCommandTest`.
- **Symptom.** `Treating unreadable data as damaged ... ClosedChannelException` for a segment of the spool. No row was lost.
- **Cause.** From reading: a spool's storage closes while its event loop keeps running. The callback of an fsync that had just completed then ran, and read the sync marker of the closed file.
- **Fix.** No callback of a `LockedStorage` runs after it is closed. Those of fsyncs that had not begun never did, and a closed source wakes its waiting threads itself.
- **Costs.** None.
- **Test.** `LockedStorageTest`.
