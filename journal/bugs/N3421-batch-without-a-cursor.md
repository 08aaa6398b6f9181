# N3421: a held batch without a cursor let `releaseHeldRows` drop the last cursor

Status: fixed

- **Found by** the tester of the connectors, a model. 322e186d has it too.
- **Symptom.** A program that used both overloads of `holdRows` resumed its input at an older cursor.
- **Cause.** `SourceJournal` kept a batch for its cursor only if it was the last batch.
- **Fix.** It keeps the last batch that has a cursor.
- **Test.** `SourceJournalTest.theLastCursorSurvivesALaterBatchWithoutOne`.
