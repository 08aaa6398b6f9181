# N941: `stable` at a cold start, while the output was far behind

Status: fixed

- **Found by** a tester, a model: one `stable` status came while the output was 12.7 s behind. That run was not traced; the test is a reconstruction.
- **Cause.** A source that resends old input gives it a new origin, so its output looked current although another stream had a backlog beyond it.
  A subscriber that had seen no origin also ignored the backlog that its replicas reported, for `max_delay`.
- **Fix.** Stable output has no origin while recent input follows a backlog that contains it. A subscriber without an origin reports the replicas' backlog after four polls.
- **Limit.** If all sources that are sending repeat old input at the same pace, nothing but a wall clock distinguishes it from live input, and the state is `stable`.
- **Test.** `UnknownInputTest.resentInputBeforeTheBacklogOfAnotherStreamIsNotCurrent`.
