# N2261: Gap rows were stored twice, and two gaps shared a file

Status: fixed

Found by seed 212 of `AgentFaultTest`'s senders. An agent was killed after it had stored gap rows, but not their boundary, and its successor stored them in another file.

**Cause.** The file was named after the input. Since [U1](U1-seen-loss-leaves-no-gap.md) one input can also have several gaps, and filling one from their common file would fill the others without their missed rows.

**Fix.** Before the first row of a gap, `GapFiles` stores which file each of its streams has, by the start of that stream's gap. A successor continues that file, and skips the rows that it has. The earlier segments are synced first, so that it finds the same start. A restarted topic that repeats the rows of an ended gap finds its file likewise.

**Failed attempt.** Naming the file after the start of the gap and its first stream: a successor without a selection may begin with another stream. A name without the stream would put two sites into one file.

**Costs.** A new state file, `gap-files.v1`, with one line per stream and gap that has rows.

**Tests.** `UnprovenSpanTest.eachGapOfAnInputHasItsOwnFile`and `.aSuccessorThatBeginsWithAnotherStreamContinuesTheFileOfTheGap`.
