# N386: A failed replaced version could not be continued once the streams were closed

Status: fixed

- **Found by** the history tester, a model: the replacement was refused because "its record has ended", while readers stopped at the failure.
- **Cause.** The refusal to replace the ended latest version also discarded the continuations.
- **Fix.** The statement then commits only the continuations, and its reply says so.
- **Test.** `ContinuedVersionTest.failedVersionIsContinuedAfterAllStreamsAreClosed`.
