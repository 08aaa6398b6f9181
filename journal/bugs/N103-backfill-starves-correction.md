# N103: A backfill starved the corrections of other queries

Status: fixed

Found by a review of the code. In simulation, a correction took 211 s beside two backfills, and 2.6 s alone.

`RecomputationQueue` always ran the earliest event time first, so that recomputations share their blocks. Those more than 32 blocks apart now
take turns of two blocks. They read their blocks separately, which costs decoding, and a backfill is slower during a correction.

The first attempt changed nothing: it looked for the next group only in the queue, from which that group's one step had just been removed.

Test: `SlowNodeTest.backfillDoesNotStarveACorrection`, which took 70 s with that attempt.
