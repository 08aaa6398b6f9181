# N1001: `--from boundary` covers a file that the running agent has missed

Status: fixed

**Found** by the [last tester](../final-promise-check.md), a model, on real processes. The record had 36 of 48 rows, and no hole.

1. Start `ingest t live.csv --follow --from boundary` while the path does not exist, and stop the agent with SIGSTOP.
2. Write rows to `live.csv`, rename it, and write later rows to a new `live.csv`.
3. Send SIGCONT. The agent detects the break, but commits the span of the first file as empty.

Without the option, or once the agent has read a record, the same steps leave a hole.

**Cause, by reading.** `Ingest.followFile` keeps the declared start after a break if the cursor equals its initial state. After a wait for the path, that state is taken from the second file.
The user's declaration was true when the command started, and cannot cover what is written later.

**Fix.** The declaration does not survive a break that the watcher saw while it waited for the path. Dropping it after every wait was too strict:
`RotationTest.anAgentThatStartsBetweenARenameAndTheNewFileWaitsForIt` failed.

**Test.** `DeclaredStartTest.aFileThatAWaitingAgentMissesLeavesAHoleDespiteFromBoundary` fails without the fix. The same steps pass without the option.
