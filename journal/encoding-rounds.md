# Rows are selected and encoded in rounds, on workers

**Problem.** A member read, selected and encoded each span once per subscription, on its event loop. On separate machines that was 31% of
the loop, and the loop capped a region at 1.2 to 1.4 million rows per second.

**Decision.** Each subscription makes a plan: the spans to push, followed by a snapshot of the progress. An `EncodingRound` takes the
immutable segments of all plans on the loop, and workers select and encode each span once per distinct selection. A subscription sends its plan
when the round ends. Small rounds run on the loop.

**The risk** is a progress message that vouches for rows which are still with a worker, or which changed meanwhile. The Spin model of the input
protocol has the round as a separate step. Its two configurations pass, with 1,409,127 and 16,704,104 states, and it rejects two more planted bugs.

## Measurements

Two nodes and five queries on 5 cores of a busy machine, one run of each rate.

| Rows per second | Result |
|---|---|
| 700,000 and 1,400,000 | Sustained |
| 2,000,000 | Sustained, with 0.43 to 0.48 cores per loop |

That is about 220 ns of the loop per row. One thread copies a row in 3 ns, checksums it in 2 ns and decodes it in 5 ns. Selection and encoding are now 2 to 3% of the loop.
The largest remaining parts are validation (16%), and short steps that run on the loop (13%). The rest is copies and system calls.

With 161 queries, 700,000 rows per second were not sustained on these cores, which the compiler threads also needed.

## Not built

- A node's own heads still get encoded rows. Encoding is shared with the remote readers of the same selection.
- Selections that differ slightly are encoded separately.

## Overload

With both nodes on two cores and 19 queries, 600,000 rows per second took 1.04 cores. 750,000 took 1.93 and fell behind, so lateness still creates work.
The increase per node was 0.13 cores in the compiler, 0.1 in the writer, 0.07 in the loop and 0.07 in the collector. Tentative lanes then waited mostly for the CPU.
