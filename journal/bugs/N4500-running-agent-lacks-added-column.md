# N4500: an agent that reaches no node spools NULL for an added column

Status: open

- **Symptom.** `ALTER TABLE ... ADD COLUMN w` succeeds while no node answers a running `ingest`. The rows that it reads until a node answers have NULL in `w`, even if they have the field.
- **Fixed part.** An agent that gets an answer within 3 s continues with the column (`DefinitionLease`). `SpooledRowsTest` and `KafkaInputTest` cover a followed file, a named pipe, a socket and a topic.
- **Why the rest is open.** The spool holds converted rows, and an agent that stopped reading in an outage would lose rotated files. The fix needs a log of the input's bytes.
- **Related, without a loss.** If the statement comes within `--max-disorder` of the first row of a group's first run, no offset is committed yet. The agent then repeats its records, and stops with a conflict if they had the field.
- **Workaround.** Add the field to the input only once each agent has reached a node after the statement.
- **Test.** None is expected to fail.
