# N18: Retention deleted rows that a connected subscriber was reading

Status: fixed

- **Found by** the history tester, a model: a subscriber on a 5 Mbit/s link failed after 355,775 of 3,000,000 rows.
- **Cause.** A replica trimmed its record by its own frontier alone.
- **Fix.** A subscription renews a lease on its position at every replica of the versions that it has yet to read. An earlier version is deleted only once a
  replica of a later one has trimmed past the boundary, so the leases hold it too.
- **Rejected.** Holding the position of open fetches: a subscription with a slow consumer closes its sessions, and the replica that it does not read would trim.
- **Cost.** One call per subscriber and replica every 3 s, for queries with a retention. A subscriber that stays connected without reading keeps the record growing.
- **Test.** `SlowReaderRetentionTest`.
