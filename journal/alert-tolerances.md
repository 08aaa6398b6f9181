# One trigger per transient

## Problem

An alert's id was the hash of its key, and the cookbook's key was `ts,sky_cell`. Its row has the values of the brightest site. When
sites send 4 s blocks at different phases, a span is first computed without some of them, on a healthy cluster too. A later,
brighter site then changes `ts`, so the row is a second `new` and the first is withdrawn.

`python/tests/test_cookbook.py` shows it on six nodes with six `ingest` agents: 200 bursts, in four groups of 50, while healthy,
in a split, with a killed node and across a replacement. Both subscribers are killed twice.

```sh
cd python && source environment.sh && pytest -s tests/test_cookbook.py
```

| Code and cookbook | Triggers, command line | `new`, Python | Bursts with one trigger | Restart after the replacement |
|---|---|---|---|---|
| b29907f | 316 | 316 | 100 | Both refuse their state file |
| This code, the cookbook of b29907f | 312 | 312 | 105 | Both resume |
| With tolerances | 200 | 200 | 200 | Both resume |

In the last run, 97 alerts were confirmed with another site's time than they had triggered with.

## Where to decide

Only the last option was built; the others fail on paper.

| Option | Why not |
|---|---|
| Round the key: `FLOOR(ts TO SECOND)`, a coarser cell | A burst near an edge still crosses it. |
| The earliest site's time | A later site can be earlier. |
| Assign ids in the query | A correction recomputes from the input, and cannot know which tentative row a subscriber has seen. |
| Options of each subscriber | `subscribe`, `publish` and Python would each parse them, and one that forgets them triggers twice. |
| **Tolerances in the query's `key`, applied by each subscriber** | The cost is that two subscribers can have different ids for one alert. |

The node parses the option and resolves the units once. Each client has only the matching, about 150 lines, which
`tolerance-cases.json` tests in both. They compare numbers as the decimals that JSON shows, since Python never sees a `REAL`'s bits.
The tolerances are a new kind of catalog entry, so a stored query entry is unchanged.

A sky position is one item of the key. `sky_cell` changes when a burst lies near a cell's edge, and separate tolerances on `ra` and
`dec` fail at RA 0 and near the poles.

## Which rows are one alert

| A row joins an alert if it is near | Counterexample |
|---|---|
| Any of its rows | A series of rows 60 ms apart is one alert forever. |
| Its first row | A tentative row between two transients merges them, although they are 160 ms apart with a tolerance of 100 ms. |
| **All of its rows** | None for the rule that rows outside a tolerance both trigger. |

Of several alerts, the oldest wins, not the nearest. An alert only ever accepts fewer rows, so the oldest match of a row never
changes, and a resent row keeps its id with no table from rows to ids. The nearest match changes when a closer alert appears.

For a number, the minimum and maximum stand for all rows. For a position, each distinct one is kept, so the cost is quadratic in
those of one alert: 2.0 s in Python for 1,357. A bounding box would be linear, but would split alerts that are within the tolerance.

Open alerts are never forgotten. Closed ones are kept up to 10,000, under 1.5 MB, which leaves a snapshot of `publish` below its
12 MiB. In one run on a saturated machine, Python's lifecycle took 25,000 to 31,000 stable rows per CPU-second with three tolerances, and
190,000 to 200,000 with an exact key.

## State files across a replacement

A state file stored the id of one version of its query. Python compared it with the current version's, and so refused the file after
`CREATE OR REPLACE QUERY`; a running subscription also ended with "was dropped" at its next reconnection. The command line was
believed to be right. It compared with the version at its position, so it resumed once, and refused the file when that position
had passed the boundary.

Listing the versions would not do, because retention deletes them. The catalog now keeps the first version's id. Ids increase and a
name has one query at a time, so two descriptions belong to one query if their ranges `[first_id, id]` overlap. That also accepts
a released file, whose range is one id, and still refuses a query that was dropped and created again.

## Tests, and how they failed at b29907f

| Test | Failure |
|---|---|
| `test_cookbook.py` | 316 triggers, as above. |
| `test_replacement.py` | `state_file ... belongs to another query`; `query 'reconnected_all' was dropped`. |
| `ReplacedQueryStateTest` | `the state file ... belongs to another query ('versions_rows', id 1)`, at the second run. |
| `PublishStateTest.correctionWithinTheToleranceIsAnUpdateAfterARestart` | `key column 'ts WITHIN 100ms' is not a column`. |
| `AlertToleranceTest`, `test_tolerance.py`, `KeyTermTest`, `QueryIdentityTest` | They use the new types, so they were not run there. |
