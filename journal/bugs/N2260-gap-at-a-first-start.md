# N2260: A first `--follow` of an empty file left a gap on a slow machine

Status: fixed

Found by the fixer of the clients, a model, on one core. A writer that opened the file for each line began while the agent started, and nothing became stable.

**Cause.** The fix of [N427](N427-unseen-rotation.md) takes two such appends between two looks for a possible truncation, and the looks are far apart while the JVM starts.

**Fix.** A command without a stored position and without `--from` takes the content at the end of its start as the beginning of its input, as one that is launched then would. It does not if it has had to wait for the cluster.

**Costs.** Such a writer can still cause a gap later, unless the command has `--append-only`.

**Tests.** `FollowedPreambleTest.writesDuringTheStartOfAFirstRunAreNoBreak`.
