# Changing tables and views on a running cluster

| Decision | Alternatives, and why not |
|---|---|
| An unchanged replacement is found by planning it, and comparing plans and options. | Comparing the text misses a changed function or view of a failed query, and a `SELECT *` after `ADD COLUMN`. |
| It rewrites only the query's small identity entry. | With no write, an earlier replacement that is still delayed would pass its `catalog_version` check. Rewriting the plan sends every plan to every node at each deployment. |
| A changed view replaces its readers at one fence, and takes their new SQL from the same script. | A dry run per reader gives its earliest boundary. One boundary for all views of a script would tie a historical table to a live one, so only the readers of one view share it. |
| A segment's `schemaVersion` is its number of added columns, and a NULL in one does not change the digest. | A resend with the other width would otherwise conflict with equal rows. |
| `ADD COLUMN` waits for every node (N1003). | A node that is cut off describes the table from its own copy. |
| A description is a lease of 3 s. A running agent renews it every second, and the statement waits for its expiry. The agent then continues its input as after a crash. | A request per chunk adds a round trip to each row's latency. Stopping every agent stalls all queries, and loses a socket's input. A member's refusal comes after the spool has dropped the field. An agent that reaches no node must keep spooling, so N4500 stays open for it. |
| A subscription keeps the columns of its start. | CSV, Parquet and Arrow cannot widen in the middle. |
| A table that is created again continues the epochs and membership versions of the dropped one. | Confirming the drop on each member does not cover a disk that is rolled back later. A generation in `PartitionId` would change every message and directory name. |
