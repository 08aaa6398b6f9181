# U12: Lines that another program reads from an anonymous pipe leave no gap

Status: open only for a program that stops just before a line terminator

Admitted by the journal, and listed by a review of the caveats, by a model. The test reproduces it with `read` between two agents.

**Cause.** The same pipe counted as a proof of continuity.

**Wrong guess.** That no fix was possible, since a pipe has no count of the bytes that have passed it. The agent can leave a byte in it.

**Fix.** `AnonymousPipe` only copies the last line feed or carriage return to the spool. The next `splice` overwrites that copy, so after any kill the pipe begins with one if the spool ends with one. It also does if the spool ends within a line, as after a kill between the move and the copy.
A run that does not find it, at any look, reports a loss, as a socket does: one bad row and a gap. That notices every program that reads lines, or all that the pipe has. The line after it is a bad row ([N2860](N2860-fragment-after-another-reader.md)).

**Costs.** The pipe is never empty, so an idle agent polls it every 5 ms instead of blocking, which is added to the latency. A later reader of the pipe gets one empty line. A capture of an earlier release continues as before.
A run of 64 blank lines can lose one to a kill between the two writes. A kill after the move of only a part of a line, which needs a line above the pipe's capacity, leaves a needless gap.

**Tests.** In `AgentHandoverTest`, `linesThatAnotherProgramTakesFromThePipeLeaveAGap`, `takenLinesThatEndWithCarriageReturnsLeaveAGap` and `linesThatAreTakenAfterAKillBetweenTwoWritesLeaveAGap`. `.aProgramThatStopsReadingJustBeforeALineFeedLeavesAGapToo` is expected to fail.

## Counterexample to what remains

The first agent is killed and leaves the bytes S in the pipe.

| History | The producer writes | Another program reads | Right outcome |
|---|---|---|---|
| 1 | `kept\n` | Nothing | Continue. |
| 2 | Lost rows that end with S, and `kept\n` | All that precedes the second S | Leave a gap. |

In both, the second agent finds the same spool, and S and `kept\n` in the same pipe. Linux has no count of a pipe's bytes, since 6.15 no access time of an anonymous one, and no events without a process that watches.
So it must act alike, and a gap in history 1 is one at every restart, against the documented proof.

A longer S would make history 2 rarer, but not impossible. With one line feed, a program that reads a fixed number of bytes meets it with a chance of one in the length of a line.
S is empty only while the pipe has had no terminator that the agent could keep: before the first line, when the input has extended no stream and so proves nothing, and between a loss and the next line.

**Independent check.** A tester, a model, confirms the counterexample while no agent runs. A running agent could watch the pipe's access events, which is not built. A program that reads lines is missed too if the next line is blank.
