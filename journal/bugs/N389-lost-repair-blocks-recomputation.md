# N389: A finished repair that was lost too blocked the recomputation of its span

Status: fixed

- **Found by** the history tester, a model, with two losses of all replicas within seconds. Readers got a gap although all input was retained.
- **Cause.** A span with a repair entry gets no second one, so that a failing repair is not repeated. A lost repair looked like a failed one.
- **Fix.** The catalog records which repairs have failed. Any other one is deleted once its own output is lost.
- **Test.** `RecomputedRecordTest.recordIsRecomputedAgainIfItsFinishedRepairIsLost`.
