# N2031: a replaced version emits tentative output over no input

Status: fixed

- **Found by** the runtime tester, a model.
- **Symptom.** After `CREATE OR REPLACE` of a tentative query, a `NOT EXISTS` gave alerts whose vetoes had arrived, until the subscriber had the new version.
- **Cause.** From the end of a version's span on, its readers reported all streams as buffered and returned no rows. Only the stable lane stopped there.
- **Fix.** That special path of `TableReader` is deleted, and no lane steps or forks beyond the end of its version. Real rows alone would not suffice, because a version that has ended ignores later streams.
- **Cost.** None.
- **Test.** `LaneDriverTest.replacedVersionHasNoTentativeOutputBeyondItsEnd`.
