# N504: an ended query whose output is damaged twice gets a gap

Status: fixed

- **Found by** the simulation: `soak 7510262 1 --lifecycle`, 1 of 120 seeds that lose all replicas.
- **Symptom.** Every output file of a query whose streams are closed was damaged, and then damaged again. Readers got an error at a gap, although all input was retained.
- **Cause.** A repair that runs to the end of time never gets a `RecordEndEntry`, so `RecordRecomputer.isLostRepair` did not replace it when its own output was lost.
- **Fix.** Such a repair is deleted once no replica has a part of its output. The replicas of the record then request another.
- **Cost.** A repair that was still running starts again.
- **Test.** `RecomputedRecordTest.recordOfClosedStreamsIsRecomputedAgainIfItsFinishedRepairIsLost`. The seed names another run since the workload changed.
