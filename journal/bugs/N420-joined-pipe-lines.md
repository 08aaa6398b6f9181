# N420: A named pipe joined the lines of two writers

Status: fixed

Suspected by a model that read the code, and reproduced by the test. A writer that died after `4`, and its successor's `41,...`, gave the value 441.

**Cause.** `--follow` hid the end of a writer from the reader of lines.

**Fix.** That end also ends the line, which is a bad row unless it is a whole JSON object. Within a quoted field or an indented object, it fails the command.

**Limit.** The kernel reports an end only while a pipe has no writer. If another one has it open when the agent gets there, the bytes are those of one writer.

**Test.** `SourceOutageTest.theNextWriterOfANamedPipeDoesNotContinueAnIncompleteLine`.
