# N440: A query was `stalled` while its input was reachable

Status: fixed

- **Found by** the check of [C6](C6-weak-status-checks.md), in 7 of 93 seeds.
- **Symptom.** Before its start, a query stayed `stalled` for 2 s per stage after its sources had begun to send. After an ingest failover, it became
  `stalled` although its rows then met their bound.
- **Cause.** Each consumer kept a stall that had ended for another 2 s, unless output arrived. But output can wait for a deadline or for the start.
- **Fix.** It keeps the stall only while its newest input is older than `max_delay`. A restarted replica's report of silent sources no longer
  overrides a replica that gets input.
- **Test.** `EndedStallTest`, and seeds 17 to 20 of `AllFaultsSimulationTest`.
