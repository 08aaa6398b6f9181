# N2845: a finishing version that had lost its state looked complete and damaged

Status: fixed

- **Found by** the operator tester, a model.
- **Symptom.** While a stream was silent, `status` gave a stable frontier beyond it, `export` waited for that and failed, and `SELECT` answered `not_found`. No row was lost.
- **Cause.** Such a version is marked as dropped with its boundary as its end, and a repair computes the rest. `RecordFrontier` skipped it, and `RecordReader` took any damage for a gap.
- **Fix.** The record ends where the input of that repair does. Damage that is being repaired is `unavailable`, and a gap names the time at which the record continues.
- **Cost.** A `SELECT` without an upper time bound fails with `unavailable` until the repair has ended. Ending it at the repair's frontier would shorten the answer whenever a last block is damaged.
- **Test.** `RecordFrontierTest.recordEndsWhereTheRepairOfAReplacedVersionLacksInput`.
