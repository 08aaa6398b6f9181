# N581: A pipe agent that failed discarded the backlog of its pipe

Status: fixed

The clients tester, a model, found it. 300 of 500 rows were in neither the record nor `--rejects`.

| Failure | Cause of the loss | Fix |
|---|---|---|
| An earlier spool is absent. | Closing the pipe consumed the bytes that had only been examined. | They stay in the pipe. |
| The backlog begins with a log line. | The line made all later objects titles. | In a pipe, it is a bad row if a whole JSON object follows. |
| The first object lacks a key of `--set`. | Only that object supplied the keys. | In a pipe, the buffered objects supply them too. |
| The format is unknown, or a quote or an indented object is not closed. | The buffered lines were dropped. | They are written to `--rejects`. |

**Failed attempt (N661).** Leaving the lines of an unknown format in the pipe. The sources tester, a model, showed before it landed that one log line then failed every restart and blocked the producer.

**Limit.** Like other bad rows, the lines of the last case are kept only with `--rejects`.

**Test.** `FailedPipeTest`.
