# Journal

One file per design decision: the problem, the options, the measurements and what failed.

| File | Decision |
|---|---|
| [baseline](baseline.md) | The baseline |
| [calcite-front-end](calcite-front-end.md) | How much of Calcite to use |
| [catalog-on-microraft](catalog-on-microraft.md) | The catalog on MicroRaft |
| [cold-start-and-overload](cold-start-and-overload.md) | Cold start, overload, and the cost of a boundary |
| [delay-budget](delay-budget.md) | The delay budget |
| [event-loop](event-loop.md) | The event loop |
| [exact-sums](exact-sums.md) | Exact sums |
| [expression-code-generation](expression-code-generation.md) | Expression code generation |
| [file-input](file-input.md) | File input |
| [freshness-check](freshness-check.md) | Checking freshness |
| [independent-check](independent-check.md) | Independent check of the promises |
| [ingest-commit-rule](ingest-commit-rule.md) | When input may become stable |
| [ingest-log-layout](ingest-log-layout.md) | Layout of the ingest log |
| [interval-join](interval-join.md) | Interval join |
| [placement](placement.md) | Placement and the delay budget |
| [query-start](query-start.md) | What a query's start means |
| [replica-recovery](replica-recovery.md) | When a replica counts, and how replicas are compared |
| [result-time](result-time.md) | Result times and derived time columns |
| [revision](revision.md) | Late input during an outage |
| [scans-on-demand](scans-on-demand.md) | Scans without a log, and how feeds travel |
| [session-layer](session-layer.md) | Session layer |
| [simulation](simulation.md) | Whole-cluster simulation |
| [stable-and-tentative-lanes](stable-and-tentative-lanes.md) | Correcting without going silent |
| [tentative-versions](tentative-versions.md) | Choosing between replicas' tentative versions |
| [timestamp-cursor](timestamp-cursor.md) | The cursor, and the order of rows |
| [wan-emulation](wan-emulation.md) | WAN emulation |
| [why-a-cluster](why-a-cluster.md) | Why a cluster |
| [why-a-new-engine](why-a-new-engine.md) | Why not an existing engine |
| [window-aggregation](window-aggregation.md) | Window aggregation, top-N, OVER and sessions |
