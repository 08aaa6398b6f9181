# N2040: A takeover or failover lost stable alerts

Status: fixed

- **Found by** the client tester, a model: a webhook's standby lost 112 of 118 alerts, and a Python subscriber 3,280 of 4,620 rows.
- **Cause.** The lease was at the end of the queued events, up to 256 events and some socket buffers beyond the consumer. Closing a subscription also released it. `publish --topic` had none at all during an outage of Kafka.
- **Fix.** The listener supplies the position. A `Subscriber` advances it when the caller asks for the next event. A state file and `publish` set their stored position, whose lease outlasts the subscription unless the cluster has refused it. `publish` keeps its subscriber open while it retries. An HTTP client posts its own position, which Python does from a thread.
- **Rejected.** Never releasing a lease: a program that polls the start of the record would keep it from being trimmed. Estimating the bytes in transit: a proxy has no bound.
- **Cost.** One request per Python subscription every 3 s, and a new HTTP path. An HTTP client that posts no lease is covered only up to what its node has sent.
- **Test.** `SlowReaderRetentionTest.successorResumesAtTheProcessedPosition`, `python/tests/test_retention.py`, `HttpApiTest.renewsAndReleasesALease`.

**Why the node cannot cover the others.** A client that has processed every event and one whose socket or proxy has only stored them send the node the same bytes. A lease that is safe for the second never advances, so `retention` would not apply to any open stream. A client that resumes before the trimmed time gets an error, and no silent gap. That holds for `COPY (SUBSCRIBE)` too.
