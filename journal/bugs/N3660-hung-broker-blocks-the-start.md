# N3660: `ingest --topic` often cannot start while one of three brokers hangs

Status: open

- **Found by** the tester of the last fixes, a model, on real processes. a60d0555 has it too. No row is lost.
- **Symptom.** With a follower stopped by `SIGSTOP`, 4 of 7 new agents exited with "Timeout expired while fetching topic metadata", and 2 had no boundary after 75 s. With the broker killed instead, all worked.
- **Cause.** From reading: a consumer starts from a random one of `--brokers`, and a timeout of `partitionsFor` is fatal at the start.
- **Not attempted.** Starting from the described leaders, as the fix of [N3601](N3601-hung-broker-blocks-the-log-end-probe.md) does for the probe.
- **Test.** None. The client's choice is random, so an expected failure would sometimes pass.
