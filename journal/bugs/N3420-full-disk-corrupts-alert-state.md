# N3420: a full disk during a large event made the alert state file unreadable

Status: fixed

- **Found by** the tester of the connectors, a model. 322e186d has it too.
- **Symptom.** The disk filled after the first 256 KiB of an event. Every later start refused the state file as corrupt.
- **Cause.** Closing the subscriber synced the file, which raised its sync marker over the partial record. A program that caught the exception and read on also lost the event's changes.
- **Fix.** After a failed append, sync or snapshot, `StateFile` takes no other write, as `BlockFile` does. The next run removes the torn tail and reads the event again. Errors no longer name the temporary file.
- **Cost.** A program must open a new subscriber after such an error.
- **Test.** `AlertStoreDurabilityTest.stateResumesBeforeTheEventThatFilledTheDisk`.
