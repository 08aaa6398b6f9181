# N661: One line at the start of a pipe failed every restart

Status: fixed

The sources tester, a model, found it. It was in the first version of the fix of [N581](N581-failed-agent-discards-pipe.md), which never landed.

**Cause.** The lines that had caused an error stayed in the pipe.

**Fix.** They are consumed and written to `--rejects`.

**Test.** `FailedPipeTest.aBacklogWithoutAHeaderIsRejectedAndDoesNotFailTheNextRun`.
