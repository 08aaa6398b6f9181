# N2303: fresh rows of a temporal join get no new version while the versions lag

Status: fixed, except in a query of several fragments with a lag of over 15 s

- **Found by** the history tester, a model.
- **Symptom.** With versions that steadily arrived 5 s late, every fresh row had the version from the start of the lag.
- **Cause.** Each version arrived behind the only tentative lane and started no deadline. The stable lane read it, but never passed that lane.
- **Fix.** `StalenessTimer` notices that the foremost lane lacks input which the stable lane has read. After as long as the lag, and at least 3.75 s, that input counts as skipped, so the existing lane for the history catches up and replaces it. A head of several fragments starts a new tree instead, after at least 7.5 s.
- **First attempt.** A special fork that read only buffered rows. It could not serve a lag beyond the buffer, and is deleted.
- **Remaining.** A new tree whose root is over 15 s old begins by skipping input, and the last stage would change to it before it has any version. So none is started, and the versions stand still.
- **Cost.** Up to one further lane of work while a source lags, for queries with a lookback over 15 s.
- **Tests.** `TentativeHistoryTest.temporalJoinGetsNewVersionsWhileTheyLag`. `temporalJoinOfSeveralFragmentsGetsNewVersionsThatLagByOverTheHorizon` is expected to fail.
