# N2601: Empty input declared a stream's downtime empty up to another stream's gap row

Status: fixed

Found by seeds 9004 and 9068 of the incidents of `AgentFaultTest`. A socket's agent without a selection was killed within its gap, after a row of only one stream. `ingest EMPTY --all-streams` then committed the other stream up to that row.

**Cause.** Empty input ends after the latest held row, and [N2069](N2069-unfinished-gap.md) left a gap only for the streams that had recorded it.

**Fix.** Without `--until` or `--close`, an unfinished gap of one of its streams applies to all.

**Costs.** The held rows of the other streams go to the file of that gap.

**Tests.** `UnprovenSpanTest.emptyInputDoesNotAdvanceAnotherStreamToARowOfAGap`.
