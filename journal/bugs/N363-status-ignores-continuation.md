# N363: The status gave a stable frontier beyond an unfinished continuation

Status: fixed

- **Found by** the tester of the fixes, a model: `export` timed out, since it waited for second 60 of a record that ended at second 30.
- **Cause.** A [continued](N253-failed-replaced-version.md) version is marked as dropped, which the status took for a complete record.
- **Fix.** The status reports the continuation's frontier, state and missing input.
- **Not changed.** The tester also saw a continuation run on after `DROP QUERY`. So does any replaced version that is `finishing`: it fills the record up to its boundary,
  so that no gap precedes the output of its successor.
- **Test.** `ContinuedVersionTest.statusHasTheFrontierAndMissingInputOfTheContinuation`.
