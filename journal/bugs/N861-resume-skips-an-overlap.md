# N861: `--resume` skipped the rows that only the second of two overlapping files had

Status: fixed, at the cost of a false error

- **Found by** a model that reviewed the changed tests.
- **Symptom.** Two files without markers overlap in time, and each is sent by its own `ingest --resume`. Both exit with 0. The second one's rows of the overlap are in no record and no file.
- **Cause.** `--resume` assumed that a row of a committed span is a repetition.
- **Fix.** The committed spans of files and standard input are sent as segments of their own, which the cluster compares. A refused one goes to `TABLE.rejected.jsonl`, the rest is sent,
  and the command fails. The rows cannot enter the record, since the first command has declared the span complete.
- **Other input.** A refused segment in a spool would count as a proof of continuity after a rotation. So a followed file or a socket stores its skipped rows without a comparison. A topic keeps them itself.
- **Cost.** The cluster compares digests, so input that has only a part of a committed span fails too, although the record has its rows.
- **Rejected.** Writing every skipped row to a file: a repeated night would be stored again as JSON, and the few lost rows could not be told from the others.
- **Not built.** Comparing each timestamp of a refused segment by itself costs a read of the log per timestamp, and still fails for rows that share one. A `SELECT` needs a permission that a source's token lacks. So the primary would have to test for a subset, and say so in its receipt.
- **Test.** `LiveInputTest.resumeFailsAndStoresSkippedRowsThatTheRecordLacks`. `AgentRestartTest.aRepetitionOfAPartOfACommittedSpanSucceeds` is expected to fail.
