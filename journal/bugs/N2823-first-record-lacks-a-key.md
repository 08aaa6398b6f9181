# N2823: A first record without an optional key stopped every run of a topic

Status: fixed

Found by the clients tester, a model, on real processes. It followed a gap, or began an added partition.

**Cause.** A partition's first record had to have each key that `set` reads, unless an earlier run had read that partition.

**Fix.** That distinction is deleted: no record of a topic needs them.

**Costs.** A misspelled key in `set` no longer fails at the start. Each record then has both an absent and an unknown key, which makes it a bad row.

**Tests.** `KafkaInputTest.theFirstRecordOfAPartitionMayLackAKeyOfAnExpression`.
