# N2303: fresh rows of a temporal join get no new version while the versions lag

Status: fixed for a lag of up to 15 s

- **Found by** the history tester, a model.
- **Symptom.** With versions that steadily arrived 5 s late, every fresh row had the version from the start of the lag.
- **Cause.** Each version arrived behind the only tentative lane and started no deadline. The stable lane read it, but never passed that lane.
- **Fix.** `StalenessTimer` notices that the foremost lane lacks input which a stable lane within the horizon has read. After as long as the lag, and at least 3.75 s, a fork of the stable lane catches up and replaces it. A head of several fragments starts a new tree instead, after 7.5 s.
- **Remaining.** Beyond a steady lag of 15 s the versions still stand still, since the fork would have to fetch the rows between the two lanes.
- **Cost.** Up to one further lane of work while a source lags, for queries with a lookback over 15 s.
- **Test.** `TentativeHistoryTest.temporalJoinGetsNewVersionsWhileTheyLag`.
