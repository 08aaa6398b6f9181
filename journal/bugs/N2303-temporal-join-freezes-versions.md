# N2303: fresh rows of a temporal join get no new version while the versions lag

Status: fixed

- **Found by** the history tester, a model.
- **Symptom.** With versions that steadily arrived 5 s late, every fresh row had the version from the start of the lag.
- **Cause.** Each version arrived behind the only tentative lane and started no deadline. The stable lane read it, but never passed that lane.
- **Fix.** `StalenessTimer` notices that the foremost lane lacks available input (N2440). After as long as the lag, and at least 3.75 s, that input counts as skipped, so a lane for the history catches up and replaces it.
  A tree does the same. If its lanes for the history are over 15 s behind the stable lanes, the head starts a successor, which reads in order, and the last stage changes to it only once it has caught up.
- **First attempt.** A special fork that read only buffered rows. It could not serve a lag beyond the buffer.
- **Second attempt.** A head of several fragments started an ordinary tree every 7.5 s. With a lag over 15 s that would have begun by skipping, so none was started. Each also read the open windows of later stages again.
  In a single fragment, the fork needed the stable lane to wait for unavailable input, which it never does if a source sends faster than it commits.
- **Cost.** Up to one further lane of work while a source lags, for a lookback over 15 s. With a lag over 15 s, each successor reads the open windows of later stages again. A tree's identity has a generation, within protocol 6.
- **Tests.** `TentativeHistoryTest.temporalJoinGetsNewVersionsWhileTheyLag`, `LongLookbackTest.versionsOfFreshRowsFollowALaggingSource` and `longFrameFollowsALaggingSource`.
