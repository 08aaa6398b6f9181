# N2822: Suspect rows stopped the boundary of a topic

Status: fixed

Found by the clients tester, a model, on real processes. The records' timestamps were 90 s slow, and the pipeline paused. None of 295 rows was sent.

**Cause.** Only a file, a pipe or a socket knew when it was last idle. A topic had only its records' timestamps, and waited for 10,000 suspect rows.

**Fix.** While a partition has a suspect row or marker, the agent reads its clock and then the partition's end. The later records arrive after that time, so they are not suspect, and confirm or discount the earlier ones.
The pair is committed with the offsets before it applies, so a replay rejects the same rows. With `--exit-at-end`, the end of the input confirms the suspects that the clock has reached.

**Failed attempt.** Confirming suspects once the records' timestamps have advanced by the skew. The boundary then stood for 60 s, and a clock error that lasts longer made valid rows late.

**Costs.** After such a pause, the boundary waits for up to 1 s and the next record. The metadata has up to four pairs.

**Tests.** `PartitionReaderTest.recordsWhoseTimesAreSlowContinueAfterAPause` and `KafkaInputTest.rowsWhoseRecordTimesAreSlowAreSentAfterAPause`.
