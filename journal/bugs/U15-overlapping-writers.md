# U15: A dead writer's fragment was joined with another writer's line

Status: open

Admitted by the manual, and listed by a review of the caveats, by a model. `4` and `41` gave 441 if the second writer already had the named pipe open.

**Cause.** The kernel shows the end of a writer only while the pipe has no other.

**Fix.** inotify reports each close. If one is the first event after the agent has seen a fragment, the line that begins with it is a bad row. The rest is not read as a line by itself, since the writer that has closed may have been another.

**Still open, and no fix is possible.** If both writes precede the next look of the agent, the bytes and the events equal those of two writers of whole lines. Rejecting those would reject every `echo >> pipe` beside another writer.

**Costs.** The other writer's first line is part of the bad row.

**Tests.** `ByteSpoolTest.anotherWriterDoesNotCompleteTheLineOfOneThatHasClosedThePipe`. `.aFragmentThatTheReaderHasNotSeenIsNotJoinedEither` is expected to fail.
