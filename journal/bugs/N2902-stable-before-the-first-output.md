# N2902: `stable` for too long if a subscriber is cut off before its query's first output

Status: fixed

- **Found by** a developer, a model, with a soak of splits, seed 97120044.
- **Symptom.** A query starts at 10.9 s, during a region split. The subscriber loses its last replica at 12.5 s, before the first tentative output. It is `stable` until 15.3 s, when it is 4.4 s behind.
- **Cause.** Without output, `StallDetector` has no origin, and measured `max_delay` from the last answer of a replica. The announced origins do not say whether that input is after the query's start.
- **Fix.** That of [N3002](N3002-new-subscription-without-a-replica.md): before its first live output, a subscription is `correcting` as soon as no replica confirms that it gets input.
- **Cost.** A subscription that waits for a later start is `correcting` during any silence of all replicas, although no output is due.
- **Test.** `WrongStatusSimulationTest.subscriberThatIsCutOffBeforeItsFirstOutputIsNotStable`.
