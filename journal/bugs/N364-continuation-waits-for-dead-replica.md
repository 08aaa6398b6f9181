# N364: A continuation could not be read while a replica of the failed version was down

Status: fixed

- **Found by** the tester of the fixes, a model.
- **Cause.** A replica copies a [continuation](N253-failed-replaced-version.md) into a span that it has marked as damaged. It marked that only after every peer had answered.
- **Fix.** A replica that has all output before the continuation needs no answer, since no peer has computed more.
- **Test.** `ContinuedVersionTest.continuationIsReadableWithoutOneReplicaOfTheFailedVersion`.
