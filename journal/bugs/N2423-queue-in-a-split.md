# N2423: A command that waited for an unreachable region blocked all later ones

Status: fixed

Found by the tester of the agent's fixes, a model, on real processes. The agent of a healthy region sent nothing.

**Cause.** With [N2061](N2061-order-of-waiting-agents.md), a command reserved every stream until it had the status of its first ones.

**Fix.** It limits its reservation to the streams of its first rows; a pipe does so once it has to wait. A command prints that it waits for an earlier one.

**Costs.** A capture without a selection that is left unparsed still makes the next command wait for its streams, as before the queue.

**Tests.** `UncommittedRestartTest.aRegionThatDoesNotAnswerBlocksNoOtherStream`.
