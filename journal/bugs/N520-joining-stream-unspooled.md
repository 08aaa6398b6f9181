# N520: Rows are only in memory while a further stream joins a pipe or socket agent

Status: fixed

Found by the model that fixed [N422](N422-first-rows-unspooled.md), and reproduced by the test. After a kill, the record lacked a row that the agent had read 10 s before.

**Cause.** A spool may have rows only of streams that its run has locked, since the next owner of a stream must open every spool that has it. The rows that are read with or after the first row
of a further stream so wait for its lock ([N276](N276-stray-row-blocks-agent.md)), and up to 200 ms for its status.

**Not attempted.** The fix of N422 does not apply, since the reader has consumed the rows before they are parsed. A fix needs a second spool for rows of unlocked streams, which belongs to the input.

**Test.** `AgentHandoverTest.theFirstRowOfALaterStreamSurvivesAKillDuringTheWaitForItsLock` is expected to fail.

**Closed** by [the redesign](../agent-continuity.md). Bytes are spooled before they are parsed. `AgentHandoverTest.theFirstRowOfALaterStreamSurvivesAKillDuringTheWaitForItsLock`.
