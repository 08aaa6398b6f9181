# N4501: a recovered query joins deleted reference rows

Status: fixed

- **Symptom.** After every replica of a query had lost its state, its successor failed with "the rows of load 7 of reference table 'generations' have been deleted" (`soak 7200258 1 --lifecycle --schema-changes`, on a build before the merge).
- **Cause.** A reload deletes the generations that end below the trim limit and the checkpoints. `QueryRecoverer` starts a successor at the input that the members still hold, which can precede both.
- **Fix.** The successor starts no earlier than the end of the last deleted generation. The record has a reported gap up to there, as for trimmed input.
- **Test.** The seed passes on that build with the fix. There is no scripted test.
