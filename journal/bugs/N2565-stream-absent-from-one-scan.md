# N2565: a tentative version has a stream in one scan of a table, and lacks it in another

Status: fixed, except while input before the root of a tree is absent

- **Found by** the lead developer, a model, with soak seeds 91000049, 94000655 and 94000735.
- **Symptom.** A `ROLLUP` has two scans of one table. A version's totals included rows that its groups lacked, so it was the result over no subset of the input.
- **Cause.** Each scan has its own selection, so the rows of a new query can be buffered for one before the other. Lanes omitted streams by scan.
- **Fix.** A stream is unbuffered, unavailable or awaited for all scans of its table together.
- **Second cause,** in seed 94000655. A stable root has the state of the head's own scans, and a later stage's scan warmed up only from buffered rows, which had expired. With a lookback of up to 15 s, that warm-up now fetches.
- **Remaining.** If that input is unreachable, or until the history of a longer lookback has been read, the later stage's scan lacks what the root has. The label names it.
- **Cost.** One fetch before the first rows of a tree, if its warm-up is not buffered.
- **Tests.** `ScanInputsTest.streamThatOneScanOfATableLacksIsAbsentFromTheOther`, `WrongStatusSimulationTest.scanOfALaterStageHasTheInputThatTheRootOfItsTreeHas`.
