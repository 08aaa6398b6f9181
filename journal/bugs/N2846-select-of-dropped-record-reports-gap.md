# N2846: SELECT reports a gap at the end of a replaced and dropped query

Status: fixed. No release had it.

- **Found by** the tester of the operator's tools, a model, on real processes.
- **Symptom.** A query was replaced and dropped while a stream was silent. Subscribers and `export` gave its 44 rows, and `SELECT *` failed for good with a gap.
- **Cause.** `ClusterInput` assumed that every later version has rows.
- **Fix.** The record ends at a version if all later ones are dropped, and neither the catalog nor their replicas know of any output.
- **Cost.** The replicas of those versions are asked also when the statement's span ends before them.
- **Test.** `SelectTest.recordEndsAtAReplacedVersionIfItsDroppedSuccessorHasNoOutput`.
