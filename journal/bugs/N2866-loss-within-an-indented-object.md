# N2866: A loss within an indented object stopped the agent

Status: fixed

Seen by the tester of the agent's fixes, a model, on real processes. Despite `--on-error skip`, all later rows went to the bad rows.

**Cause.** The report of [U12](U12-another-reader-of-a-pipe.md) counted as a marker within the object, which fails the input.

**Fix.** The report ends the object, which is a bad row. So is each line up to the next object.

**Costs.** None.

**Tests.** `UnboundedInputTest.aLossEndsAnIndentedObject`.
