# N1: a query ignored the streams that followed an input's closed ones

Status: fixed

**Found by** the history, dataflow and durability testers, all models. After the only veto stream was closed and another created,
79 of 79 vetoed detections became stable alerts.

**Cause.** A fence made the streams of a scan final once they were all closed, although other scans kept the query running. A
stage that read only that scan had also run to the end of time.

**Fix.** A query ends as a whole. If a matching query has no unclosed stream in the table, `StreamCreator` fences its other tables
too, and the new stream starts where those limit the query. Each stage that reads a scan follows a feed without rows from the
scans of the other stages (`QueryProgress`), so it cannot end alone.

**Rejected.** Opening those feeds only once a stage's own input has ended: a closed scan can announce a finite frontier beyond its
last row first, and the stage would pass the start of a later stream.

**Cost.** A query with several stages that read scans has more sessions, and each such stage is stable only up to the slowest
scan. This was not measured. Other plans are unchanged.

**Upgrade.** A scan that an earlier release has made final cannot be reopened: the record already lacks the ignored streams, so a replica
that recomputes a span would differ from it. `PlanUpgrader` replaces its query instead, with the limits of K14
(`UpgradedMembershipTest.scanThatWasEndedAloneReadsItsNextStream`).

**Tests.** `StreamMembershipTest.inputWhoseStreamsWereAllClosedReadsItsNextStream`. `soak --streams` finds the planted bugs
`closed-input-ends-query` and `stage-ends-before-query`.
