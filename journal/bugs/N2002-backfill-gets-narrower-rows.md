# N2002: a backfill gets the rows of a query that started just before it

Status: fixed

- **Found by** the code reviewer, a model, and reproduced by the runtime tester, a model.
- **Symptom.** Of two queries that were created 20 ms apart over stored rows, `snr > 90` had exactly the 110 stable rows of `snr > 95`, instead of 198.
- **Cause.** The key of a shared read had the selection version as normalized when the read was requested. With an empty buffer that is the same for all readers. The narrower result was later stored under that key, and the wider read found it.
- **Fix.** A request keeps the real version of its reader. `ReaderGroup` normalizes it when it stores or looks up a result, and no other class can.
- **Cost.** None. Equal reads are still shared.
- **Test.** `InputProtocolTest.readThatBeginsWithAnEmptyBufferDoesNotGetTheRowsOfANarrowerSelection`. Its first form passed without the fix, because a poll between the two fetches discarded the result.
