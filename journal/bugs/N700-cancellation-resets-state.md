# N700: A replacement that cancelled a scheduled version silently reset state over expired input

Status: fixed

- **Found by** the tester of the fixes, a model: the stable rows of three queries differed from those of their twins.
- **Cause.** The refusal of [N560](N560-replacement-over-expired-input.md) looked at the start of the latest version, which was in the future.
- **Fix.** It also looks at the start of the version that the new one follows after the cancellation.
- **Test.** `UnboundedReplacementTest.replacementThatCancelsAScheduledVersionNeedsAStartOverExpiredInput`.
