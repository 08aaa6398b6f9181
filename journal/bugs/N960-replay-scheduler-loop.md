# N960: a node hangs while it starts replay jobs

Status: fixed

**Found** by a developer, a model, in a benchmark run that [replaced a reference table](../schema-changes.md). Thirty queries with a lookback of an hour started on two
nodes. Both event loops stayed in `ReplayScheduler.startJobs`, and those queries had no further stable output.

**Cause.** At the limit of jobs, any reader without a job at its cursor ended a job that no reader was waiting for. The reader of that job then lacked one at its cursor, and ended another.

**Fix.** Only a waiting reader ends a job, and its gap is selected first. Its own job cannot be ended, so each reader causes at most one such exchange.

**Test.** `ReplaySchedulerTest`. The benchmark run was not repeated.
