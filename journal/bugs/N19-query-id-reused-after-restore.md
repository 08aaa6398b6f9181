# N19: a restore let a subscriber read another query

Status: fixed

The operator tester, a model, found it. After a restore of all nodes, a new query got the id of a version that the backup lacked. A running
subscriber of that version first stayed `stalled`, and then printed 303 rows of the new query as stable.

**Cause.** The id counter is in the catalog, so a restore rolls it back. The subscriber took every description without its version for a
stale one.

**Fix.** A process that is younger than the schema may have started from a backup, so it allocates ids above its start time in milliseconds.
That protects every client and state file at once. A description says whether the leader has confirmed it, and a confirmed one without the
known version ends the subscription with `conflict`. Ids have 13 digits after a coordinator's first restart. [N245](N245-query-id-after-early-backup.md) covers
a backup from before the first table.

**Test.** `RecordCursorTest.restoreReusesNoIdAndFailsTheReaderOfALostVersion`. `QueryIdentityTest` now expects a greater id after a restart,
not the next one.
