# N2528: a portal whose idle SELECT has failed keeps its last batch

Status: fixed. In the last release the third such cursor waited instead.

- **Found by** the tester of the clients, a model, on real processes.
- **Symptom.** One session that left 293 result sets unclosed ended a node of 256 MiB.
- **Cause.** A failed `SELECT` leaves every budget, but its portal kept a batch of up to 1 MiB.
- **Fix.** The portal drops its rows when the cursor fails.
- **Cost.** The next fetch gets the error, instead of the rest of that batch first.
- **Test.** `SelectProcessTest.idleCursorsWithLargeStepsFailInsteadOfTheNode`.
