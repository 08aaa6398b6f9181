# An independent check of the restore

A model that had not written the restore followed `docs/restore.md` on real processes, at commit 9a48af5e.

## Method

Three nodes in three regions ran one query that copies a table. Four HTTP sources and one `ingest --follow` sent numbered rows, and a subscriber read the record again and again from random nodes.

The backup was either a copy of killed nodes, or a copy of each file at a random moment during two faults: a split, a kill or a pause. After it, a paused site was resumed, a token
was revoked and more rows were acknowledged. Each node was restored onto an empty directory or over its files.

| Check | Expected |
|---|---|
| The record, and a query created last with `start = 'earliest'` | Every row once and in order, after the lost rows were sent again |
| Every stable event, from before and after the restore | Exactly the rows of its span |
| The revoked token, at every node, also a restored one that is cut off | Refused |
| An empty segment without `has_all_rows` over an acknowledged row | Refused |

## Results

| Restore | Runs | Rows | Outcome |
|---|---|---|---|
| Each node in turn, from file-by-file copies, with `nodes check` | 3 | 26,918 | All checks passed. |
| All nodes, from copies of killed nodes | 2 | 12,969 | All checks passed. |
| All nodes, from file-by-file copies | 5 | 33,451 | All checks passed. Two runs needed `FORCE RECOVERY`, as `status` said. |
| The same | 1 | Not counted | A partition did not return; see below. |

One run of random statements under kills, pauses, splits and a file-by-file restore checked 20 queries and found no violation. It drew no rollback.

Four runs first reported that `status` did not show the hold. The check had looked for `held` instead of `Held`.

## The partition that did not return

Two nodes had a later catalog copy than the restored voters' log. After these copies were deleted and the cluster was released, the streams of one partition stayed `unknown` through two restarts,
and the query gave the cause `link`. `FORCE RECOVERY` was refused, because the partition had a primary. That primary led in epoch 4. The author of the restore found that the restored catalog had an older epoch, and made the members record theirs. A copy of that cluster then recovered. The check was not repeated.

## Not checked

Python, Java and Kafka sources; volume snapshots and reboots; several nodes restored at once while others run; replacements after the backup; removed nodes.
