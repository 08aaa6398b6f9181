# N2440: while a site is silent, fresh rows lack the input of a lagging source

Status: fixed

- **Found by** the tester of the late fixes, a model, on real processes. It is a remainder of N2303, and concerns only tentative rows.
- **Symptom.** The versions of a temporal join lag by 5 s, and another site is silent. After 30 s, the rows that arrive within `max_delay` had a version that was 34 s old.
- **Cause.** `StalenessTimer` compared the foremost lane with the stable lane, which stands still in an outage.
- **Fix.** It compares a lane with the input: a lane is stale if it omits a stream whose earlier input is available. All stale lanes count as having skipped input, so a fork of the last other lane replaces them. A lane that follows the lagging source remains for the next time.
- **Failed attempts.** A fork that only did not wait for the lagging source read its next segment, and then waited for it again. One that began its output at the parent's frontier was passed and discarded during its first fetch. It now omits that source outright, and its output begins later.
- **Cost.** Up to two further lanes of work while one source lags and another is silent, for a lookback over 15 s.
- **Tests.** `TentativeHistoryTest.temporalJoinGetsLaggingVersionsWhileAnotherSiteIsSilent`, `LongLookbackTest.versionsOfFreshRowsFollowALaggingSource`.
