# N2242: A state with only tentative alerts skipped expired rows

Status: fixed

- **Found by** the client tester, a model, as a lead from the code. It was not run on processes.
- **Cause.** Until its first stable event, a state's position was the beginning of time, which means the start of the retained record. After a stop for longer than the retention, the next run skipped the expired rows without an error, and withdrew true alerts.
- **Fix.** The first tentative row sets the position to 1800-01-01, the earliest row time. An expired record then gives `not_found`, as for any later position.
- **Test.** `AlertStoreTest.stateWithATentativeAlertResumesAtAnExplicitTime`, and its twin in `test_lifecycle.py`.
