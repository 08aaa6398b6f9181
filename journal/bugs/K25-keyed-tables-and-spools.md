# K25: keyed tables and some spools grow without a limit

Status: open

**Found** in the journal ([temporal-join](../temporal-join.md)).

**Cause.** A version of any age can be current, and the log is trimmed only by time. A spool evicted only input that is older than its stage's
lookback, which is unbounded for a temporal join, `LAG` and `ROWS`.

**Fixed: spools.** Such a stage now evicts beyond its quota too, and a standby keeps the whole quota. The cost: a revision or a new tentative lane that starts from the
stable lane then lacks the evicted input until the correction.

**Open: keyed tables.** Compaction was not built. No version can be removed without changing a result: a later query can join rows of any age, also of a table that
does not exist yet, and the docs promise it every version. So it needs a `retention` for keyed tables, which is a new feature, with a snapshot of the current versions that all
members agree on and that new members copy.

**Failed attempt.** With the default retention on keyed tables, the disk use fell by over half. But a temporal join that was created afterwards was replaced
more than ten times in 30 s.

**Test.** `VersionedTableDiskTest`, of which `versionsThatEndedBeforeTheDefaultRetentionAreTrimmed` is expected to fail.
