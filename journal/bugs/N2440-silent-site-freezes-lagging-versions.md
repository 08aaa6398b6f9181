# N2440: while a site is silent, fresh rows lack the input of a lagging source

Status: open

- **Found by** the tester of the late fixes, a model, on real processes. It is a remainder of N2303, and concerns only tentative rows.
- **Symptom.** The versions of a temporal join lag by 5 s, and another site is silent. After 30 s, the rows that arrive within `max_delay` have a version that is 34 s old. A trailing lane revises each about 7 s later.
- **Cause.** `StalenessTimer` refreshes the foremost lane only from the stable lane, which stands still in an outage.
- **Not tried.** Measuring the staleness against the nearest trailing lane too, and forking from that.
- **Test.** `TentativeHistoryTest.temporalJoinGetsLaggingVersionsWhileAnotherSiteIsSilent` is expected to fail.
