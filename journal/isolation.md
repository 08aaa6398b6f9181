# Sharing a saturated node among its queries

## Problem

Steps ran in the order of their deadlines. On a saturated node the query that is furthest behind always has the earliest one, so it got all
time, and every query became as late as the worst. In a burst, a query that only counts rows was 12 s late.

## Decision

`CpuShares` measures each query's live steps on all threads, as a rate that decays over 2 s. Nothing changes until a step has waited for 250 ms. Then:

- Being late gives no precedence, and each 1% of a core postpones a query's steps by 1 s in the order. So a query that needs less than an equal share gets it all.
- A step of over 2 ms that takes its query beyond 1.25 times the mean runs on one of a few threads of low priority. Ordering alone was not enough:
  the workers of the heavy queries took the cores from the event loop, on which every query depends.
- The step's estimate counts as use. Without that, a query's use decayed while its long step waited, few steps lost their priority, and the light query was 12.8 s late.

`LoadMeter` counts the time on workers too, so the balancer moves a query whose steps are not on the loop.

With half of 100,000 rows/s on one key, 161 queries and two nodes on four busy cores (`measure_burst.py`, one run), the queries that the key slows were up to 26 s late, and the light one 2.2 s.

A simulated step takes no time on the clock that measures it, so the simulations do not exercise the shares. `CpuSharesTest` does.

## Queries with an owner

| Question | Decision | Reason |
|---|---|---|
| CPU limit | Steps wait until the rate has decayed. | A failure would punish a burst of input. Waiting makes the steps larger and cheaper. |
| Names | They begin with the token's name. | Otherwise a user could take a name for which an administrator's `IF NOT EXISTS` then keeps the wrong query. |
| A replaced view | The query keeps the old definition. | Readers of a view share one boundary, so one user's start or session could delay or refuse the replacement. |
| Trimming | No consumer floor, and a failure does not freeze the trim limit. | One abandoned query would fill the disks. |

## Partitions

Each partition of a keyed aggregate ran the whole scan and kept its share of the output, so `parallelism` raised no rate. `ScanPartitioner` selects the
partition's rows before a partial aggregate whose keys are table columns. It hashes the same values as the output would, so no stored state changes.
Other scans can raise errors, which must be counted once, and still run whole. Each partition still receives and decodes all rows.
