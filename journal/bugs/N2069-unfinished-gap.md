# N2069: Empty input committed an unfinished gap

Status: fixed

Found by the connectors tester, a model, on real processes. `ingest TABLE < /dev/null` declared a socket's downtime empty.

**Cause.** The declaration of a later input ignored the gap in the recovered cursor. A socket agent that had not yet passed the boundary had not even recorded it.

**Fix.** A declaration counts only from the end of such a gap. An input records its gap with its first row.

**Costs.** None.

**Tests.** `UnprovenSpanTest.emptyInputLeavesTheUnfinishedGapOfASocket`.
