# N99: An agent that restarted in a split sent nothing

Status: fixed

Found by the connectors tester, a model. 0 of 198 live rows arrived before healing.

**Cause.** It waited for the commit of its repeated input.

**Fix.** It waits for the primary's receipt, which already has the result of the comparison.

**Tests.** `UncommittedRestartTest`.
