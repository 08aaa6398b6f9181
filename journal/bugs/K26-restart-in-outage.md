# K26: A restart fails, or reads nothing in an outage

Status: fixed

Known from the project's journal, docs and tests. A row beyond `--max-lag` made the restart fail with a conflict. A restart in an
outage reads nothing.

**Cause.** The clock's rejections were not stored, and the table's definition comes from a node.

**Fix.** The digests of N31 end the conflict on the same machine. A bad line still ends `--follow` at each restart, as `--on-error
fail` demands, but no longer loses a row.

A pipe or socket agent stores the table's description. If no node answers within 5 s, it spools with that one. It cuts no segment
until a node has confirmed the definition, and then adds the streams that were created meanwhile. Until then, the stored boundary decides which rows
of continued input are late.

A Kafka agent commits each clock boundary with its offset before it applies, in version 2 of the offset's metadata. The metadata keeps
the unacknowledged ones under which a record was rejected, and the last one. A restart on any machine so rejects the same records.

**Failed attempt.** A row of an unknown stream first waited for a node without a timeout, which stopped the spooling. It now waits 3 s, as in any outage.
A changed `max_clock_skew` first ended the run; it now applies from the confirmation on. The storage tester, a model, found both.

An agent that had waited for its predecessor also waited for a status before it spooled. It now fetches that status in the background.

**Costs and limits.** `--max-lag` costs a synchronous commit every 200 ms, and reading waits while the group's coordinator is down. The
metadata holds 70 boundaries; beyond that, the clock waits for acknowledgements. The first run of a token on a machine needs a node, since
it cannot parse rows without the table's columns.

**Tests.** `SpooledRowsTest.aRowThatTheClockHasRejectedIsRejectedAgain`,
`SourceOutageTest.anAgentThatRestartsWithoutANodeListens`,
`anAgentThatRestartsWithoutANodeSpoolsItsPipeAndThenCoversANewerStream`,
`KafkaInputTest.aRestartOnAnotherMachineRejectsTheRowThatTheClockHasRejected`.
