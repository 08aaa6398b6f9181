# Materialized views are upsert logs

## Problem

A query's record is append-only, and every promise is stated for its rows. `GROUP BY` without a window, the latest row per key and a
top-N without a window change earlier results. Eight Nexmark queries were refused for that.

## Options

| Option | Verdict |
|---|---|
| Retractions in every operator, as in Flink | Rejected. Each operator, the record, the undo protocol and every client would need a second kind of row. |
| An upsert log, from the outermost operation only | Chosen. The log is an ordinary record, so replicas, digests, forks, replay and the clients are unchanged. There are no deletions, so a `HAVING` that can become false is refused. |
| A row per key and step | Rejected: the output would depend on batch edges. A key gets one row per result time instead. |
| A timer in each operator for `emit_interval` | Not built. A window and a top-1 over the log give the same rows with existing operators. The cost is that the whole log passes between two operators. |

## State

A step reads the state of its own keys from the `KeyedStore`, and writes the new state. `state_ttl` is compared with result times when a
key is read, so the rows do not depend on when the store frees it. Each value of a `DISTINCT` aggregate is a key of its own, so a step does not
rewrite a group's set; these keys cannot expire alone, and are not freed.

## Reading one key

A `SELECT` is the last row per key of the log. With a condition on the whole key it needs an index.

| Option | Verdict |
|---|---|
| Serve the row from the operator's state | Rejected. The state can be ahead of the committed record, and is not the select list. |
| `UpdateIndex`, which holds each key's last result time | Chosen. A replica answers with a span in which the key has no row, and the row comes from the record. A stale or missing answer costs time, never correctness: the reader then searches the log backward. |

## Checks

`MaterializedViewTest` compares the folded log of random views with DuckDB, at random batch edges. `soak --views` checks
tentative and stable rows under faults. Nexmark's coverage check went from 12 to 20 of 23 queries without a difference.

## Not built

`FROM query` in a continuous query. Stable rows alone would break the freshness promise, and tentative rows need the upstream query's labels
and undos in the reader's fork.
