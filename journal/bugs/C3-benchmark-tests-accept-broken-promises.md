# C3: the benchmark's tests accepted any broken promise

Status: fixed

- **Found by** a review of the checks by a model.
- **Symptom.** `BenchCommandTest` and `DeployedBenchmarkTest` passed with untrue rows, exited nodes and late rows. No test ran `bench faults`.
- **Cause.** A loaded machine misses time bounds, and the tests did not tell those from the other promises.
- **Fix.** On real processes, any broken promise but a time bound fails. The time bounds are required of the same workload and verifier in virtual time.
- **Tests.** `SimulatedSkyWatchTest` has five scenarios. `BenchCommandTest` also runs `bench faults`, and requires its seven untimed checks.
