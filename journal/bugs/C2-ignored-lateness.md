# C2: CI ignored every violation of severity `LATENESS`

Status: fixed

- **Found by** the review of the checks, a model.
- **Symptom.** `AllFaultsSimulationTest` caught such failures. The severity also covered a false `stable`, vanished tentative rows and rows that never arrived.
  Each check reported only its first violation, so a late row hid a missing one.
- **Fix.** Any violation fails the test. `false stable`, `vanished row`, `missing row` and `wrong status` are severities of their own, and a check reports the
  first violation of each. An untrue tentative row is `safety`.
- **What then failed.** With the checks of C1, C5 and C6, 5 of the 25 seeds, through [K12](K12-vanishing-tentative-rows.md) and
  [N440](N440-stall-outlasts-its-cause.md). They pass now.
- **Test.** `InvariantTest.rowThatNeverArrivesIsNoLateness` and `lateStatusDoesNotHideAnUntrueRow`.
