# N501: The error at a gap named too late a time to read on from

Status: fixed

- **Found by** the simulation: `soak 7410154 1 --lifecycle` ("retained from end") and `soak 7410806 1 --lifecycle`. The checker was right: a reader that followed the error skipped rows that exist.
- **Cause.** A replica checked only that the first time of a damaged span was lost, and named the end of the whole span. That included the part under repair, and the spans of later versions.
- **Fix.** The lost span ends where a peer, a repair or the next version may have output.
- **Tests.** `RecomputedRecordTest.gapOfADroppedQueryEndsWhereItsRepairBegins` and `gapOfAnEndedVersionEndsAtItsBoundary`.
