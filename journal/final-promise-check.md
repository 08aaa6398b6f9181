# The last check of the promises

Written by a tester, a model, that wrote none of the product. Unless a row names another commit, the runs used real processes of a15aac9a on one machine, at low rates.

## Findings

| Id | Breaks | What happens |
|---|---|---|
| [N1000](bugs/N1000-repeated-preamble.md) | P6 | `--follow` missed 12 of 48 rows, without a hole, when `copytruncate` emptied a file of which a stopped agent had seen only a title and a header. Fixed: on a6a12db8 that case leaves a hole, and four other cases gave their earlier results. |
| [N1001](bugs/N1001-declared-start-covers-a-later-break.md) | P6 | `--from boundary` covers a file that the waiting agent misses later. |
| [N1002](bugs/N1002-reference-replacement-after-restore.md) | P2, P6 | `ingest --replace` cannot be repeated at its boundary after a restore, so stable rows change. |
| [N1003](bugs/N1003-added-column-in-a-cut-off-region.md) | P6 | An agent that starts in a cut-off region sends NULL for an added column, also after healing. |

## Runs

| Run | Setup | Result |
|---|---|---|
| Faults | `bench faults --seed 771204 --duration 3m --rate 6000`: 9 nodes on 5 cores, shared with the first rotation cases. Each of the 10 kinds of fault once, 1,162,873 input rows, 82 subscribers. | **Failed:** 27 violations of `FRESHNESS`, all after `KILL_ALL`, with a worst latency of 4.96 s against 3 s. All were at 99 or 100% CPU; this resembles K19, and was not repeated on idle cores. The other ten checks had none. The slowest correction took 8.9 s. |
| Rotations | One node, 17 cases of `--follow` with markers: renames, `copytruncate`, an absent path, a renamed directory and a switched link, with a running, stopped or terminated agent. Each row must be in the record once, in a hole or in a file of the spool. | N1000 and N1001. 14 cases accounted for every row. In the last, a writer without `O_APPEND` left NUL bytes, and the agent stopped with an error. |
| Restore | Three nodes and two agents. A restart of all processes, a restart without boot memory, a backup with one node down, and a restore of all nodes. Three read tokens were tried at each node during each start. | 7,420 of 7,420 rows after the holes were filled. A token that was revoked before the backup never got 200. One that was revoked after it got 503 until its second revocation and the release, and then 401. N1002. |
| Statements | Three nodes, two agents that are killed after each added column, and an HTTP source that resends an old segment with each request. `ADD COLUMN`, `--replace`, `apply` and `ALTER QUERY SET`, each with a killed node and with a cut-off region. | Two seeds: all 33,810 and all 34,470 rows in each of three queries, and all 225 and 229 windows. Values changed exactly at the reported boundaries. Live subscribers and all replicas had the same record. A cut-off node refused the added column with 400, which led to N1003. |

## Promises

| Promise | Checked by | Result |
|---|---|---|
| P1, P11, CORE-1, guarantee 1 | Faults: `FRESHNESS` | Held in nine faults; broken after `KILL_ALL` |
| P2, P6, P9, CORE-6, CORE-7, guarantee 2 | Faults: `STABLE_OUTPUT`; statements; restore; rotations | Held, except for the findings |
| P3, P12, CORE-8, CORE-11, guarantee 3 | Faults: `CORRECTION`, `UNDO_PROTOCOL` | Held, for outages of up to 21 s |
| P4, CORE-12, guarantee 4 | Faults: `ACKNOWLEDGEMENT`, `STABLE_OUTPUT`; statements | Held for killed and erased nodes. No power was cut. |
| P5, CORE-2, CORE-13 to CORE-15, guarantee 5 | Faults: `STATUS`, `TENTATIVE_TRUTH`, `MISSING_INPUT` | Held |
| P10, CORE-3, CORE-4, CORE-17 | Faults: single kills, `ISOLATION`, the subscribers that stop reading | Held; CORE-4 only on the links of three regions |
| P8, CORE-5 | Faults: staged queries, one `PARTIAL_SPLIT` | No violation, but no chain of eight stages, and no replicas without a path between them |
| P7, P13, CORE-9, CORE-10, CORE-16, CORE-18 to CORE-21 | Not checked | |

Also not checked: TLS, Kafka, sockets, the Python client, volume snapshots, a revoked admin token, and any time bound in the last three runs, which had one core or shared theirs.

N1001 was [fixed](bugs/N1001-declared-start-covers-a-later-break.md) after this check.
