# N366: A lost span of a finished continuation was not recomputed

Status: fixed

- **Found by** the record tester, a model: after the record's nodes lost their disks, the span that other SQL had filled was a permanent gap, although its input was retained.
- **Cause.** A [continuation](N253-failed-replaced-version.md) is a [repair](K2-record-repair.md), and no repair was repaired. Its version also took any `Damaged` answer from it as final.
- **Fix.** A continuation gets repairs like a version, with its own plan and streams. The version asks again until the answer says that the span is lost.
- **Test.** `ContinuationRepairTest.lostSpanOfAFinishedContinuationIsRecomputed`.
