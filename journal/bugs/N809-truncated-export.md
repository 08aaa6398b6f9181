# N809: `export` and `read_dataframe` succeeded with a truncated record

Status: fixed

- **A failed query** gave only a warning. It is now an error that names the end to pass as `--until`.
- **A replica that was cut off from its peer and its input** reported its own frontier as the end of the record. `LaggingRecordTest` reproduced it.

The streams' committed frontiers prove nothing there, since a stale ingest member describes them. Requiring every replica would fail each export
while one node is down. `record_reachable` now needs a current catalog, and either all output replicas or a member of each ingest partition.
