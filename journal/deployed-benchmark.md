# Sky Watch against a deployed cluster

## Problem

The runs on 60 machines used a separate driver. It had its own load generator, recorder and statistics, did not run DuckDB or check
tentative rows, never closed its streams, and had no exit code. Its figures were not those of `bench skywatch`.

The machines share no file system. An operator can start a command on many of them, and can fetch about 64 MiB at a time. The
partition comes from outside, at about the scheduled time. The product must not have an agent that runs commands.

## Design

Five commands, `setup`, `load`, `verify`, `oracle` and `report`, around the local benchmark's classes. A local run is now the case of
one part: `Harness` has the clients, `RunVerifier` turns subscriptions into `Findings`, and `ReportBuilder` turns `Findings` into the report.

| Question | Rejected | Chosen |
|---|---|---|
| How do the records reach the verifying hosts? | Copying them. At 7,000 rows/s and two subscribers, ten minutes are an estimated 500 MB. | They stay. `verify` runs on the host that subscribed, and `--part` divides a region's subscriptions among hosts. |
| Where does DuckDB run? It is [three quarters of the work](sliced-oracle.md). | With `verify`, which would leave it to the hosts of r01 and r07. | Anywhere, since it compares two functions of the seed. Both steps store a digest of the in-process result, and `report` requires them to be equal. |
| How do the hosts agree on the run? | A file that `setup` writes, which costs a fetch and a copy before each load. | The same options on every command. Each file begins with them, and a mismatch is refused. |
| When do the sources close their streams? | At recovery, as in a local run. That needs a channel between the load hosts, and the reference needs one last tick for all. | After a fixed `--final-load`. A longer correction is still measured, but ends without load. |
| When was the fault? | Probes between the load hosts. They see 12 of 60 hosts, so they do not bound the cut. | The operator gives two intervals, as `Outage` already has. Wider ones lengthen the measured correction and shrink the set of required rows. |

The p99 of an outage covers the rows that are due until the last subscription has recovered, which no part knows. Keeping each later
row's latency would take an estimated 2.5 MB per minute and main region. The parts keep one sparse histogram per 50 ms tick instead, so
the interval's end is now rounded up to a tick, in local runs too.

The nodes had no counter of their WAN traffic and no heap size after a collection; a local run reads the emulator and the GC logs. Both are
now metrics. The overload scenarios are refused, since their correction bound needs the spare cores of the nodes' machines.

## Tests

- `DeployedBenchmarkTest` runs three load processes through a split, with one directory each. It checks that `report` refuses missing
  parts and other options, and that a damaged record fails the gate. At b29907f the command has no `--cluster`.
- `RunVerifierTest.findingsOfSeparateVerifiersMergeIntoTheReportOfOne` compares the merged with the undivided report.
- `RunFilesTest` passes sparse histograms through the files.

One run used `init --inventory`, six `australis node` processes with TLS, four load processes and two oracle parts, at 10,000 tuples/s with 20
queries and one node paused for 7 s. It passed the gate with no late row among 30,936, and exited with 1 for 13 tentative spans before the
fault, on a saturated machine. A verified part of 10 subscriptions had 9 to 14 kB. The costs in `docs/benchmark.md` are derived from
[the local gate's](sliced-oracle.md).
