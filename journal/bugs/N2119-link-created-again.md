# N2119: Repeating `ln -sfn` stopped `--max-lag`

Status: fixed

Found by the connectors tester, a model, on real processes. The output stayed stalled.

**Cause.** A creation that gave the path the same file was never cleared from the count.

**Fix.** One such creation is cleared. After two, another file may have had the path, so the file is read again after a break.

**Costs.** None.

**Tests.** `FollowedFileTest.aLinkThatIsCreatedAgainWithItsTargetDoesNotStopTheClock`.
