# N63: a text expression failed in a correction, and its query stayed `running`

Status: fixed

**Found** by the SQL tester, a model, after a source was 20 s late. A review of the code by a model found the second cause too.

**Cause.** Computed text had a limit of 32 MiB per batch, whose size the replay chooses. The failed scan still announced a stable frontier beyond
the failure, so its consumer waited for that output instead of reporting the failure.

**Fix.** `CalcOperator` halves a batch whose computed columns exceed 4 MiB. A plan that can lengthen text makes its steps repeatable, so they are
shortened before their output fills the quota. A repeatable step is also shortened for any other exceeded limit. A scan whose recomputation
fails lowers its announced frontier to that point.

**Cost.** A fragment with `REPEAT`, `LPAD`, `RPAD`, `REPLACE` or `REGEXP_REPLACE` in its output forks its state at each step. It was not measured.

**Test.** `StepSizeTest`: `textOfABacklogMayExceedAnyBatch`, `textOutputOfABacklogMayExceedTheQuota` and `scanThatFailsInItsBacklogFailsItsQuery`.
