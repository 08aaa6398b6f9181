# Operators without a finite lookback

## Problem

`THROTTLE`, `LAG` and `ROWS` depend on a row that can be arbitrarily old. Revision and checkpoints already handle that for sessions,
by a fork of the stable lane. A query's start and the size of the state needed a decision. The rejected options were not built.

| Start | Verdict |
|---|---|
| Read all retained input | The result would depend on trimming. |
| Omit rows until they are certain | `THROTTLE` is certain only after a silence of one hold-off, so a busy key might never fire. `LAG` would lose the first row of each new key. |
| Define the operator on the rows from the start | Chosen. The operator drops earlier rows itself, so the lookback of another operator cannot change its result. |

`LAG` and `ROWS` keep n rows per key. A time to live would silently change results, so there is none, and the memory quota is the
limit. A `TIMESTAMP` key certainly grows, so it must be a time column. The partition then ends, which also makes rankings, `LEAD`
and unbounded frames finite. All calls with one partitioning and order share an operator; separate ones would see different columns
and break ties differently.
