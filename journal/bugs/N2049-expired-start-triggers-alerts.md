# N2049: An expired start triggered commands before it was refused

Status: fixed

- **Found by** the client tester, a model: `subscribe --exec` ran 6 commands, and the state file kept the start.
- **Cause.** Live segments were delivered as tentative while the first fetch was pending. Python never discarded a start.
- **Fix.** If the query may have a retention and a replica has stable output to fetch, the first event is a stable one. A status waits up to 0.9 s for it, so HTTP answers 404. Python discards a refused start if no event has been applied.
- **Cost.** The first tentative rows of such a subscription wait for one fetch.
- **Test.** `SlowReaderRetentionTest.expiredStartIsRefusedBeforeAnyEvent`, `python/tests/test_retention.py`.
