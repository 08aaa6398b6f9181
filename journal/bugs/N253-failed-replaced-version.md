# N253: A replaced version that failed could not be continued

Status: fixed

- **Found by** the history tester, a model: a backlog failed the old SQL before its boundary. Readers got 40 of 24,120 rows, and the table was never trimmed again.
- **Cause.** `CREATE OR REPLACE QUERY` looked only at the latest version.
- **Fix.** It also ends each failed earlier version, and fills the rest of its span by a [repair](K2-record-repair.md) with the new SQL. That repair is never deleted before
  its version, since the version's own plan would give other rows. If it fails too, it keeps its input, and can be resumed or continued in the same way.
- **Rejected.** A new last version from the point of failure: it would replace stable rows of the later versions.
- **Cost.** The span is stored twice. A version that cannot tell how much it delivered can still only be resumed, as documented: other SQL could change rows that were stable.
- **Test.** `UnfinishedVersionTest.replacementContinuesAFailedEarlierVersion`.
