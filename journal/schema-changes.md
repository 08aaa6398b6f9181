# Changing a live schema

**Problem.** Nothing could change once it existed. A new pulsar catalogue needed a purge of every query that read it, a table could not get a column, and a
script could not run twice. The life cycle of queries had had 81 bugs, so no change was to get a second path beside the fence.

## apply

| Option | Outcome |
|---|---|
| The client compares the files with `SHOW CREATE` | Rejected. Text differs in spacing, and does not show that a query's view has changed. |
| The coordinator plans all definitions on a draft that it does not submit, and compares plans | Chosen. The same draft is the dry run, and the changes are ordinary statements. |

- A column that is renamed in a view and in its readers passes through an invalid state, so consecutive view replacements are checked together.
- A query needs its reference table loaded, and the table needs an `apply` to exist. Checking everything first would never create it, so such queries come last and fail.
- A no-op replacement still writes its entry. Otherwise an earlier HTTP request that a proxy has delayed would override it.
- 15 test files had used an unchanged replacement to get a version. Only five failed when that became a no-op; reading and a temporary exception in that branch found the rest.

Sky Watch with 3,001 streams has 3,475 definitions. On three nodes that shared three cores, one run each: 11.1 s and 5.3 s before and after the load of `known_sources`, and 3.9 s for
an `apply` that changed nothing.

## Replacing a reference table

Each reader continues as a new version, and all share one fence.

| Where the version of the rows is | Outcome |
|---|---|
| In the query's entry | Rejected. Queries on a node share state by equal plan nodes, and subscribers take an equal plan for equal output. |
| In the plan, as the table name `known@2` | Chosen. The engine did not change. |

A replaced version keeps its last stage, whose program held the decoded rows and their index. After six replacements of 300,000 rows a node had 72 MB instead of under 32 MB.
A finished version now has a program with empty tables. A first test showed no leak, because its join was in the scan, which a finished version releases.
Replay jobs never get the empty tables: a node with an older catalog could deliver their result.

`bench skywatch --nodes-per-region 3 --scenario healthy`, at 400,000 rows/s on 22 threads, with `known_sources` replaced during the load. It has 30 readers of eight stages. One run each, with different seeds:

| Boundary | Late rows | Rows on time only with other values | Tentative spans | Slowest row |
|---|---|---|---|---|
| The latest event time | 72 | 384 | 3,931 | 3.5 s |
| 15 s later | The run did not finish | | | |

In the first run, the new versions took about 10 s to start and catch up, and the stable record was exact. A later boundary was to hide that time. In its run, both head nodes
hung in `ReplayScheduler.startJobs`, which kept ending and starting jobs ([N960](bugs/N960-replay-scheduler-loop.md)). It is not kept: these queries have a lookback of an hour, so with a full log no fixed lead would be enough.
The boundary would have to be chosen after the new versions have caught up.

## Adding a column

| Option | Outcome |
|---|---|
| Pad segments at admission | Rejected. A member with an older catalog would log other bytes, and old entries are narrow anyway. |
| Log each segment as it is; pad when reading | Chosen. It needs no fence, since no running query reads the column. |

- The digest of a segment skips NULLs in added columns, so a resend of either width is equal, and stored digests stay valid.
- Heads share decoded batches, and operators append columns after the last. So each scan converts a batch to its planned width, and scans of one width share the result.
- A member cannot tell a wrong width from an `ALTER TABLE` that it has not seen. It defers the segment and asks the catalog leader.
- Every stored plan has its table's columns, so all queries looked changed to `apply`. The comparison now plans with the columns of the stored plan.
- An agent that restarts may read a held row again, now with a value. It compares held rows by the initial columns only; otherwise the row was sent twice.

No row of the benchmark was late in the 13 s after a column was added to `detections`.

## Checks

`soak --lifecycle` draws both changes for seeds that are 1 modulo 3. 238 seeds with only the first and 536 with both, with 4,217 replaced readers and 739 added columns, had no violation.
One of some 600 further seeds, with the later boundary, failed in the harness: a late purge added a query while the records were checked.

## Not built

`DROP TABLE` for a table with streams, and `DROP STREAM`. A partition is named by its table and region, on disk and between peers. Reusing the name needs proof that no node
still has the old copy, or epochs above all of the old table's.

## Behind nginx

Lines of an idle event stream in 6 s, through nginx 1.31.1:

| Upstream protocol | Before | With `X-Accel-Buffering: no` |
|---|---|---|
| HTTP/1.1, the default of that version | 6 | 7 |
| HTTP/1.0 | 0 | 7 |
