# N3041: A running agent did not notice a restore to an earlier leader epoch

Status: fixed

- **Found by** a tester of the agent's fixes, a model, on real processes.
- **Symptom.** It retried `cannot verify the fetched records` instead of failing, in 3 of 7 runs. No row was lost.
- **Cause.** A consumer ignores the metadata of a leader whose epoch is before one that it has seen. That affected the verifier, which lasts since the fix of N2986, and also the reading consumer if the restore had lost no fetched record.
- **Fix.** The verification also needs an answer to the reading consumer. If it times out although the leaders answer an admin client, which ignores epochs, both consumers are replaced. The new ones also start from those leaders.
- **Rejected.** Failing at an earlier epoch. A paused leader that resumes can report one too.
- **Costs.** One more request after each new connection. The restore is noticed after `default.api.timeout.ms`, by default 30 s.
- **Test.** `KafkaLossTest.aRunningAgentFollowsARestoreToAnEarlierLeaderEpoch`.
