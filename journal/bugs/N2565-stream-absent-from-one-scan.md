# N2565: a tentative version has a stream in one scan of a table, and lacks it in another

Status: fixed

- **Found by** the lead developer, a model, with soak seeds 91000049, 94000655 and 94000735.
- **Symptom.** A `ROLLUP` has two scans of one table. A version's totals included rows that its groups lacked, so it was the result over no subset of the input.
- **Cause.** Each scan has its own selection, so the rows of a new query can be buffered for one before the other. Lanes omitted streams by scan.
- **Fix.** A stream is unbuffered, unavailable or awaited for all scans of its table together.
- **Second cause,** in seed 94000655. A stable root has the state of the head's own scans, and a later stage's scan warmed up only from buffered rows, which had expired. With a lookback of up to 15 s, that warm-up now fetches.
- **Third cause.** If that input was unreachable, or the lookback was over 15 s, the later stage's scan still lacked what the root had. A `ROLLUP` over 120 s had groups of 120 and 7 rows, with a total that was not their sum.
  A single fragment had the same defect after a restart: the checkpoint had the rows of a short window, and the scan of a long one could not read them again.
- **Fix.** `RootWarmUp` finds those rows. A lane that would omit any of them does not use the stable state; see [the rules](../../docs/lane-protocol.md#several-scans-of-a-table).
- **Rejected.** Running the later stages' scans in the head's stable lane would cost CPU in a healthy cluster, and make stable output depend on more input. Merging the later stage's open window into the root needs mergeable scan output, which not every scan has.
- **Cost.** One fetch before the first rows of a tree, if its warm-up is not buffered. With a long lookback, the first rows of such a query lack the history in all scans instead of one, until it has been read.
  While those rows are unreachable, tentative rows lack them in all scans, and a restarted single fragment also lacks the input before its longest open window. The label names both.
- **Tests.** `ScanInputsTest.streamThatOneScanOfATableLacksIsAbsentFromTheOther`, `WrongStatusSimulationTest.scanOfALaterStageHasTheInputThatTheRootOfItsTreeHas`, and `RepeatedTableTest`, of which 8 cases fail without the last fix.
