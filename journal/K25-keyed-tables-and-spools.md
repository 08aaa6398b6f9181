# K25: keyed tables and some spools grow without a limit

Status: open

**Found** in the journal ([temporal-join](temporal-join.md)).

**Cause.** A version of any age can be current, and the log is trimmed only by time. A spool evicts only input that is older than its stage's
lookback, which is unbounded for a temporal join, `LAG` and `ROWS`.

**Considered, and not built.**

- Compaction needs a snapshot of current versions that all members agree on and that new members copy, and a limit on `start` in the catalog.
- Evicting regardless of the lookback is a small change, and stable output would stay exact. But a revision or a new tentative lane starts from the
  stable lane, would read the gap, and would lack reachable input until the fault ends. It saves only a constant factor of disk, since the ingest
  members must keep the same rows for as long as the stage is blocked.

**Test.** Both tests of `VersionedTableDiskTest` are expected to fail.
