# U15: A dead writer's fragment was joined with another writer's line

Status: open

Admitted by the manual, and listed by a review of the caveats, by a model. `4` and `41` gave 441 if the second writer already had the named pipe open.

**Cause.** The kernel shows the end of a writer only while the pipe has no other.

**Fix.** inotify reports each open, write and close. A line is a bad row if the pipe ends within it, and either the next event is a close, or the last one was and nothing follows for 1 s ([N2680](N2680-close-before-a-large-write.md)). The rest is not read as a line by itself, since the writer that has closed may have been another.

**Failed attempt.** The first rule alone needed a look between the fragment and the close, which follows within microseconds. So it missed the usual case, even if the other writer came seconds later.

**Costs.** The other writer's first line is part of the bad row.

**Tests.** `ByteSpoolTest.anotherWriterDoesNotCompleteTheLineOfOneThatHasClosedThePipe` and `.anotherWriterDoesNotCompleteAFragmentThatIsFirstSeenAfterItsClose`. `.aFragmentThatTheReaderHasNotSeenIsNotJoinedEither` is expected to fail.

## Counterexample to what remains

It remains if the close precedes the first look at the fragment, and another process writes or opens the pipe within 1 s of that look, or before it.

| History | Writer A, which then closes | Writer B | Right outcome |
|---|---|---|---|
| 1 | `441\n` | `5\n` | Two rows |
| 2 | `4` | `41\n5\n` | A bad row |

Both give the bytes `441\n5\n` and the events write, close, write. An event has no length, and the kernel merges both writes into one buffer of the pipe. So the agent must act alike,
and history 1 is any two `echo > pipe`, which the manual permits.

Counting lines and events does not decide the case of one line either: the kernel queues a write's event only after its bytes are readable, so the first event may belong to a line that the agent has already moved.
For the same reason, a fragment after a close may be the start of another writer's unfinished write, and only the passing of time rules that out.

It also remains, at any speed, if the writers share one open descriptor, as in `while :; do producer; done > pipe` and in every anonymous pipe ([N2687](N2687-writers-share-a-descriptor.md)).
The end of the first is then no close, so the bytes and the events equal those of one writer that writes `4` and later `41\n`.

**Independent check.** A tester, a model, confirms the counterexample, and found no other case.
