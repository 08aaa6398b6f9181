# Journal

One file per design decision: the problem, the options, the measurements and what failed. Each file in [bugs](bugs) begins with an id, such as
`N12` or `K3`, and describes one bug: who found it, its cause, its fix and its test. The [known issues](../README.md#known-issues) list the open ones.

| File | Decision |
|---|---|
| [agent-continuity](agent-continuity.md) | The agent proves continuity |
| [alert-lifecycle](alert-lifecycle.md) | The alert lifecycle |
| [alert-tolerances](alert-tolerances.md) | One trigger per transient; state files across a replacement |
| [astronomy-functions](astronomy-functions.md) | Astronomy functions and regular expressions |
| [backlog-priority](backlog-priority.md) | Backlog runs on spare capacity |
| [backlog-transfer](backlog-transfer.md) | An ingest backlog is compressed, striped, and yields to live segments |
| [backup](backup.md) | Backup and restore |
| [baseline](baseline.md) | The baseline |
| [bulk-commit](bulk-commit.md) | A backlog costs per byte |
| [calcite-front-end](calcite-front-end.md) | How much of Calcite to use |
| [catalog-large-values](catalog-large-values.md) | Large catalog values as small entries |
| [catalog-on-microraft](catalog-on-microraft.md) | The catalog on MicroRaft |
| [catalog-voter-recovery](catalog-voter-recovery.md) | Recovery of a catalog voter without a timeout |
| [chunked-output](chunked-output.md) | A step that emits too much is repeated with an earlier boundary |
| [clock-skew](clock-skew.md) | Input that is dated ahead of the clock |
| [clustering](clustering.md) | Clustering detections in time and value |
| [cold-start-and-overload](cold-start-and-overload.md) | Cold start, overload, and the cost of a boundary |
| [commit-path](commit-path.md) | Ingest commits run in the foreground, on one stream |
| [confirmation](confirmation.md) | Complete output is confirmed, not computed again |
| [console](console.md) | The console and the cause of a wait |
| [copies-of-large-messages](copies-of-large-messages.md) | Copies of large messages |
| [correction-on-separate-machines](correction-on-separate-machines.md) | A correction with warm workers on separate machines |
| [cost-of-fixes](cost-of-fixes.md) | What the bug fixes cost a healthy cluster |
| [damaged-blocks](damaged-blocks.md) | Repairing one block of a record |
| [delay-budget](delay-budget.md) | The delay budget |
| [delay-policy](delay-policy.md) | After the first timeout: process at once, or delay every bucket |
| [deployed-benchmark](deployed-benchmark.md) | Sky Watch against a deployed cluster |
| [differential-testing](differential-testing.md) | Comparing random queries with DuckDB |
| [durable-delivery](durable-delivery.md) | The delivered frontier is durable |
| [encoding-rounds](encoding-rounds.md) | Rows are selected and encoded in rounds, on workers |
| [event-loop](event-loop.md) | The event loop |
| [exact-sums](exact-sums.md) | Exact sums |
| [expression-code-generation](expression-code-generation.md) | Expression code generation |
| [fail-stop](fail-stop.md) | Stopping after an escaped exception |
| [failed-queries](failed-queries.md) | Failed replicas, lost state, and continuing without a gap |
| [failure-detector](failure-detector.md) | One failure detector per peer |
| [fallback-heads](fallback-heads.md) | Fallback heads |
| [fences](fences.md) | Fences: what limits a query, and what a statement may block |
| [file-input](file-input.md) | File input |
| [final-promise-check](final-promise-check.md) | The last independent check of the promises |
| [fork-and-rejoin](fork-and-rejoin.md) | A forked table is read once |
| [freshness-check](freshness-check.md) | Checking freshness |
| [fuzzing](fuzzing.md) | Fuzzing the parsers |
| [head-placement](head-placement.md) | Selections and the placement of heads |
| [heads](heads.md) | One SUnion per query: heads |
| [heap-budget](heap-budget.md) | One budget for the quotas of a node |
| [highest-rate](highest-rate.md) | The highest rate of one machine |
| [incomparable-versions](incomparable-versions.md) | Two versions of a span at a subscriber; the deletion of bridges |
| [independent-boundaries](independent-boundaries.md) | Members publish independent boundaries on a grid |
| [independent-check](independent-check.md) | Independent check of the promises |
| [ingest-commit-rule](ingest-commit-rule.md) | When input may become stable |
| [ingest-epoch-rollback](ingest-epoch-rollback.md) | A rolled-back disk must not revive an ingest epoch |
| [ingest-eviction](ingest-eviction.md) | Evicting a member whose disk hangs, and no other |
| [ingest-log-layout](ingest-log-layout.md) | Layout of the ingest log |
| [ingest-model](ingest-model.md) | Model checking the ingest protocol |
| [ingest-overload](ingest-overload.md) | Ingest changes nothing while every member is slow |
| [input-defaults](input-defaults.md) | Silent losses and unsafe defaults of input and output |
| [input-protocol](input-protocol.md) | Rows travel to the query |
| [input-speed](input-speed.md) | The speed of text, files and Kafka |
| [interval-join](interval-join.md) | Interval join |
| [isolation](isolation.md) | Sharing a saturated node among its queries |
| [kafka](kafka.md) | Kafka |
| [lane-trees](lane-trees.md) | Lanes across stages: trees of numbered events |
| [lanes-under-overload](lanes-under-overload.md) | A head's lanes under overload |
| [lasting-faults](lasting-faults.md) | Faults that last or combine |
| [late-is-not-absent](late-is-not-absent.md) | Busy producers are waited for; when a span is revised |
| [late-tentative-work](late-tentative-work.md) | Tentative work that a CPU shortage makes late |
| [later-stages-model](later-stages-model.md) | A model of lanes across stages |
| [limits-of-one-region](limits-of-one-region.md) | The limits of one region, before and after the work on the live path |
| [limits-on-separate-machines](limits-on-separate-machines.md) | The main job and its limits on separate machines |
| [limits-tested](limits-tested.md) | Tests of the documented limits |
| [live-copies](live-copies.md) | Sources always send to both home members |
| [live-input](live-input.md) | Live input |
| [live-path](live-path.md) | The live path of a node with many heads |
| [long-lookbacks](long-lookbacks.md) | A correction that cannot end gives up its tentative lane |
| [lost-files](lost-files.md) | A lost Raft log, chunk or spool file |
| [lost-regions](lost-regions.md) | Replacing the replicas of a lost region |
| [many-queries](many-queries.md) | The cost of a query that does little |
| [materialized-views](materialized-views.md) | Materialized views are upsert logs |
| [memory-quotas](memory-quotas.md) | Memory quotas |
| [mergeable-aggregates](mergeable-aggregates.md) | Variances, ARG_MAX and ARRAY_AGG that do not depend on order |
| [models](models.md) | Models are evaluated in Java |
| [module-layout](module-layout.md) | Modules by concept |
| [name-reuse](name-reuse.md) | Name reuse |
| [new-user-trial](new-user-trial.md) | New-user trial |
| [node-heap](node-heap.md) | A node's heap of 256 MiB |
| [node-operations](node-operations.md) | Draining, removing and restarting nodes |
| [one-pass-revision](one-pass-revision.md) | A revision follows its changes in one pass |
| [one-redo-per-fragment](one-redo-per-fragment.md) | One replica redoes, and its peers copy |
| [one-shot-select](one-shot-select.md) | One-shot SELECT |
| [operator-scaling](operator-scaling.md) | Cost of the operators at ten times the rows |
| [operator-tuning](operator-tuning.md) | Tuning the operators |
| [ordered-window-functions](ordered-window-functions.md) | Operators without a finite lookback |
| [overload-on-300-nodes](overload-on-300-nodes.md) | Overloads and cold starts on 300 nodes, commit by commit |
| [overload-recovery](overload-recovery.md) | Why an overload fed itself, and the seconds after healing |
| [overload-scenarios](overload-scenarios.md) | Injecting a stalled disk, a CPU limit and a hot key |
| [overload-simulation](overload-simulation.md) | Virtual time for work, the budgets as checks, and the seeds that collapse |
| [partial-views](partial-views.md) | Replicas with different views |
| [path-switching](path-switching.md) | Links that switch paths |
| [pauses-and-holes](pauses-and-holes.md) | The agent through a pause, and holes after a restore |
| [peer-comparison](peer-comparison.md) | Comparing with Flink, Jet and a hand-written loop |
| [placement](placement.md) | Placement and the delay budget |
| [placement-by-capacity](placement-by-capacity.md) | Placement by each node's capacity |
| [planted-bugs](planted-bugs.md) | Can the tests fail? |
| [power-loss](power-loss.md) | Power loss on separate machines |
| [python-client](python-client.md) | The Python client |
| [query-replacement](query-replacement.md) | Replacing a query at a boundary |
| [query-start](query-start.md) | What a query's start means |
| [recovered-work](recovered-work.md) | What was taken from the refused commit 38feb5bf |
| [reference-reload](reference-reload.md) | Reloading a reference table |
| [regression-run](regression-run.md) | The reproductions of earlier bugs, run again |
| [released-data](released-data.md) | Testing that released data opens |
| [removed-nodes](removed-nodes.md) | What a removed node can still do; bridges |
| [replay-cost](replay-cost.md) | The CPU cost of a correction |
| [replay-gate](replay-gate.md) | Replay and backlog yield while live output is late |
| [replay-jobs](replay-jobs.md) | Jobs on other nodes compute a backlog, once for both chains |
| [replica-recovery](replica-recovery.md) | When a replica counts, and how replicas are compared |
| [replica-states](replica-states.md) | The states of a stage replica, and the interface to its runtime |
| [request-memory](request-memory.md) | The memory of requests |
| [restore-check](restore-check.md) | An independent check of the restore |
| [restored-copies](restored-copies.md) | A restored copy needs proof |
| [result-time](result-time.md) | Result times and derived time columns |
| [review-of-checks](review-of-checks.md) | Review of changed tests and checks |
| [revision](revision.md) | Late input during an outage |
| [rollback](rollback.md) | Rollback: checkpoint/redo or undo/redo |
| [runtime-deletion](runtime-deletion.md) | Deleting the old runtime: labels, status and polls |
| [runtime-replacement](runtime-replacement.md) | Replacing the runtime in steps |
| [runtime-results](runtime-results.md) | What the runtime's replacement gained and cost |
| [scan-replicas](scan-replicas.md) | One execution of a scan, or two; no log of its output |
| [scans-on-demand](scans-on-demand.md) | Scans without a log, and how feeds travel |
| [schema-changes](schema-changes.md) | Changing tables and views on a running cluster |
| [sealed-job-output](sealed-job-output.md) | Jobs seal panes, and a step merges its windows together |
| [security](security.md) | Certificates for nodes, tokens for clients |
| [session-layer](session-layer.md) | Session layer |
| [shared-replay-reads](shared-replay-reads.md) | One read for the jobs of all owners |
| [shared-scans](shared-scans.md) | Forks, skipped groups and shared scans |
| [silent-sources](silent-sources.md) | Connected sources that send nothing |
| [silent-wrong-values](silent-wrong-values.md) | Wide decimals, numbers in `set`, later headers, and stored plans |
| [simulation](simulation.md) | Whole-cluster simulation |
| [simulation-gaps](simulation-gaps.md) | Why 141,857 seeds missed 22 faults |
| [sliced-oracle](sliced-oracle.md) | The gate of a ten-minute run |
| [soak](soak.md) | Driving the soak's violations down |
| [sorted-runs](sorted-runs.md) | State on disk: immutable sorted runs |
| [source-spool](source-spool.md) | A source that survives its own crash |
| [spool-quota](spool-quota.md) | How much a blocked replica spools |
| [stable-and-tentative-lanes](stable-and-tentative-lanes.md) | Correcting without going silent |
| [stable-label](stable-label.md) | The lane decides what is stable |
| [staged-queries-after-healing](staged-queries-after-healing.md) | Late rows of staged queries after healing |
| [storm-on-separate-machines](storm-on-separate-machines.md) | The storm on separate machines |
| [storms-with-warm-workers](storms-with-warm-workers.md) | The storm on separate machines, with warm workers and wider windows |
| [striped-links](striped-links.md) | A BULK link uses several connections |
| [sync-marker](sync-marker.md) | Telling damage from a torn write |
| [temporal-join](temporal-join.md) | Temporal join |
| [ten-minute-split](ten-minute-split.md) | Ten-minute splits on 300 and 36 nodes |
| [tentative-versions](tentative-versions.md) | Choosing between replicas' tentative versions |
| [timestamp-cursor](timestamp-cursor.md) | The cursor, and the order of rows |
| [tls-through-relays](tls-through-relays.md) | TLS through relays |
| [transport-cost](transport-cost.md) | The transport's cost |
| [trimmed-resend](trimmed-resend.md) | Resending rows that the retention has removed |
| [value-index](value-index.md) | Joins on a hot key |
| [version-states](version-states.md) | One stored state per query version |
| [wan-emulation](wan-emulation.md) | WAN emulation |
| [warm-worker-pool](warm-worker-pool.md) | A small pool of warm workers, and wider windows |
| [webhooks](webhooks.md) | Webhooks |
| [where-the-time-goes](where-the-time-goes.md) | Where the time goes in the ten-minute storm |
| [why-a-cluster](why-a-cluster.md) | Why a cluster |
| [why-a-new-engine](why-a-new-engine.md) | Why not an existing engine |
| [window-aggregation](window-aggregation.md) | Window aggregation, top-N, OVER and sessions |
| [worker-steps](worker-steps.md) | Expensive steps run on workers |
| [write-behind](write-behind.md) | File calls and name lookups off the event loop |
