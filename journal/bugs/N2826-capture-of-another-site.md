# N2826: A command with another site's token made bad rows of a capture

Status: fixed

Found by the clients tester, a model, on real processes. All 50 captured rows of a killed agent were rejected, and their span was later committed as empty.

**Cause.** A command parsed every capture that might have rows of its streams, with its own token.

**Fix.** It leaves a capture if its token does not permit a stream that the capture selects or has had. A capture with neither is first parsed without being consumed, and is left if the token permits none of the streams of its rows.

**Costs.** A command with a site's token reads such a capture once more. If the capture of a wider token has rows of this site and of others and was never parsed, those of the others are still bad rows.

**Tests.** `AgentHandoverTest.aCommandWithAnotherSitesTokenLeavesTheCapture`.
