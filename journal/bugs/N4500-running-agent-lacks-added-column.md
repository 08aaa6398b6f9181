# N4500: a running agent sends NULL for an added column

Status: open

- **Symptom.** `ingest --follow` reads its table's definition once. If its input has the field `w`, and `ALTER TABLE ... ADD COLUMN w` succeeds while it runs, its later rows have NULL in `w`. An agent that starts afterwards has the column.
- **Why it is not refused.** The spool holds converted rows, so a refusal by the member could not bring the field back. The fix needs a log of the input's bytes, and segments that name the fields which their sender has ignored.
- **Workaround.** Restart the agent after the statement, before its input has the field.
- **Test.** `SpooledRowsTest.runningAgentSendsTheFieldOfAnAddedColumn` is expected to fail.
