# N391: An export was truncated while an added replica caught up

Status: fixed

- **Found by** the history tester, a model: with the record's nodes down, `export` gave 90,000 of 300,000 rows and exited with 0.
- **Cause.** A replica in its first run reported that it had all delivered output, also if it had joined peers that were ahead.
- **Fix.** An added replica reports that only once it has stable output for input that was sent after its start. Its own failure still has a known frontier.
- **Test.** `AddedReplicaFrontierTest`.
