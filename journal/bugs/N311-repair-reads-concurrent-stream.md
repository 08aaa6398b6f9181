# N311: A repair changed a stable row

Status: fixed

- **Found by** the life-cycle simulation, seed 7241210: a window's count was 2 for one subscriber, and 12 for a later one.
- **Cause.** A [repair](K2-record-repair.md) was planned just before a new stream ended its query, and committed just after. It read that stream, which the query ignores.
- **Fix.** A repair commits only if its version and its tables are unchanged.
- **Test.** `RecordRecomputerTest`.
