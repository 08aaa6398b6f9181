# N3620: A restart after a compared rewrite opened a false gap

Status: fixed. It was a regression of the fix of [N3283](N3283-reused-path-leaves-a-gap.md), and in no release.

- **Found by** a tester of the agent's fixes, a model, on real processes.
- **Symptom.** A followed file lost its oldest lines while no agent ran. The next agent compared the rest, and was restarted before another row arrived. The stream got a reported gap of `--max-disorder`, in 3 of 3 runs.
- **Cause.** The acknowledged comparison names the new input in the stream's history. The next run thus took the stream for a new one that had been extended with older rows, which needs a gap at the former file's boundary.
- **Fix.** A compared row may prove the input from a time at which the older rows cover no stream yet. No stream is then extended by those rows alone, so the run removes `precedingStart` from its cursor. The format is the same.
- **Rejected.** Recognizing the file's own stream by its earlier spans: a backfill of a new stream's first gap would hide its second one.
- **Costs.** If a run ends between that cursor and its first segment, a new stream's older rows fall into a reported gap, as before N3283.
- **Remains.** The false gap under "Costs" of [N3042](N3042-restart-before-comparison-hides-a-gap.md), if the history still names the former input.
- **Tests.** `ContinuityTest.aRestartAfterAComparisonOfTheEarliestRowOpensNoGap` and `aRestartAfterAComparisonOfALaterRowKeepsTheGap`.
