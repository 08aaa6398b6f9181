# N831: a new query reports its stall late

Status: fixed

**Found** by `soak 4100061 1`. A query of one fragment is created while all sources fall silent, and a node loses power.

**Cause.** One cause was that replayed spans counted as a sign of life; it is removed. The remaining one is not diagnosed.

**Test.** `WrongStatusSimulationTest.queryThatIsCreatedWhileAllSourcesAreSilentIsStalled` is expected to fail.

**Resolution.** The subscriber's status was rewritten with one timeout, and the seed passes. Its cause in the old rules was never diagnosed.
