# Variances, ARG_MAX and ARRAY_AGG that do not depend on order

## Problem

Regions aggregate partially and rows arrive in any order, yet no bit of a result may change. The rejected options were not built;
[the manual](../docs/sql-plans.md#throughput) has the figures of the chosen ones.

| Function | Rejected | Chosen |
|---|---|---|
| Variance | Welford's update rounds differently for each order. A `BigInteger` sum allocates for each row. | Three [exact sums](exact-sums.md): the values, and the two doubles into which `fma` splits each square. One `BigInteger` division per result. |
| `ARG_MAX`, `ARRAY_AGG` | State columns for each combination of key and value types. | One order-preserving byte string per row. `ARG_MAX` is its minimum, and `ARRAY_AGG` its sorted multiset. It allocates for each row. |
| Array values | A nested column type, which every codec, hash and comparison would have to support. | JSON text in a byte column. Its order is not that of the elements, so comparisons are refused. |
| Grouping sets | One aggregation over copied rows. | A union of one aggregation per set. Each keeps its shared panes and its own partitioning, at the cost of one scan per set. |

Of 312 comparisons with DuckDB (26 queries, 12 data seeds), one differed: a variance that printed as 11.077148438 here and as
11.077148437 there. The value 11.0771484375 is a tie at the 11 digits that the comparison prints, so one unit in the last place
decides it. The engine's tests compare variances bit for bit with `BigDecimal`.
