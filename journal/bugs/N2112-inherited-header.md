# N2112: `--follow` forgot the header at the second rotation

Status: fixed

Found by the connectors tester, a model, on real processes. With a writer that prints its header once, the agent failed after the second rotation, and at every restart.

**Cause.** A header was passed on only if the previous file began with it.

**Fix.** It is passed on unless the previous file has it behind title lines. The same mistake applied to a rotation while no agent ran: the input after that break now inherits it too, if the old file was found.

**Costs.** None.

**Tests.** `FollowedFileTest.anInheritedHeaderAppliesToEachLaterFileAlsoAfterARestartAndABreak`.
