# N290: a query with a short join bound flooded its subscribers during an outage

Status: fixed

**Found** in a trace of `soak --lifecycle`. While one stream was silent, an anti-join with a bound of 1 ms sent 1,000 empty tentative
segments per second from each replica. The number is inversely proportional to the bound.

**Cause.** A step ends where absent input stops affecting the output, which is one lookback after its last absent span. Input that was
still absent counted too, so no step was longer than the lookback.

**Fix.** An absence that continues at the start of a step does not end it.

**Cost.** A step that is longer than the lookback first reads one nanosecond of input, to learn what is absent there.

**Test.** `LaneTest.inputThatStaysAbsentDoesNotLimitAStepToTheLookback`.
