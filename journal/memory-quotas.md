# Memory quotas

## Problem

A fragment failed alone above 60 MiB, and a simulation showed that for a 5,000 by 5,000 join. That test ran in a 4 GiB
JVM with one such query. `MemoryQuotaTest` runs eight at once on a real node with a 256 MiB heap, and at first got no
answer within 120 s. Reading the code gave three causes. They were fixed together, so their shares are not known.

| Cause | Change |
|---|---|
| A failed fragment kept its state and up to 60 MiB of pending output, because it still serves its record. | Both are dropped at the failure. |
| Output just below the quota is concatenated, encoded and copied, and so is a checkpoint. | The quota is at most an eighth of the heap. |
| Nothing limited the sum over fragments. | Every 200 ms, the largest fragment fails while the sum exceeds 3/8 of the heap. |

| Eight copies of | Result |
|---|---|
| 5,000 by 5,000 rows at one timestamp | All fail with the quota in the message |
| 1,550 by 1,550 (55 MiB each, below the old quota) | All fail |
| 900 by 900 | All complete |
| A join that retains 350,000 rows per side | Some fail, and the others complete |

A counting query beside them is exact in each case.

## Options

| Option | Verdict |
|---|---|
| Pipelines reserve from a shared pool | Lanes are dropped without a close, so each fork, revision and recomputation would need a release. |
| React to the heap's occupancy | It includes garbage until a full collection, and does not say which query to stop. |
| Sum the estimates of the stable lanes | Chosen. It is a few lines, and deterministic. |

Later changes are in [chunked-output](chunked-output.md) and [failed-queries](failed-queries.md).

## Not done

Operators do not spill. The sum omits scans and what tentative lanes do not share with the stable lane. A stopped replica
runs again only when its node restarts; the query goes on while another replica does.
