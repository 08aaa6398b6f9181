# K15: the identity of an alert has limits

Status: fixed

It was known from the project's docs. An id triggers again after 1,000,000 later ones. A result time that moves forward by more than
`--withdraw-after` causes a false `withdrawn`. With a tolerance, two subscribers can have different ids for one alert.

**Cause.** The lifecycle has bounded memory, cannot know how far a correction will move a row, and names an alert by the first row that it
saw.

**Failed attempt.** With the bound removed, a lifecycle whose map was filled with random ids exhausted a heap of 512 MiB at 6,291,456 ids, which a query of 4,000 rows/s reaches
in 26 minutes. Its snapshot had 45 MB at 5,000,000. That turns a repeated alert into a crash loop, also for keys with a time, whose ids never recur.
An index on disk was not built. It would move the limit to the size of the disk, at 3 GB per day for that query.

**Why no fix is complete.**

- Let a subscriber have B bits of state, in memory or on disk. There are more than 2^B sets of B + 1 ids, so two records with different sets leave the same state. Take an id that only the
  first has, and let it be the next row of both. The first run must give only `confirmed`, and the second `new`. The cluster cannot tell them apart either once a `retention` has trimmed the record.
- Take a session query, a tentative row of id X at time t, and two runs. In the first, the backlog extends X's session until T, and its stable row follows. In the second it does the same, but a row at T
  makes the session fail its `HAVING`. Input and events are equal before T, which can be any time. Only the second run may give `withdrawn`, so no bounded delay is right for both.
  The second run's events also equal those of a run in which X is gone at once, and which must withdraw it.
- Two subscribers on opposite sides of a split see different first rows, and each must send `new` with an id within `max_delay`. An id that is a
  function of one row, and equal for all rows within the tolerance, is equal for all rows. Changing the id later would break the link from `new` to `confirmed`.

**Test.** Three tests of `AlertStoreTest` are expected to fail, one for each part.

**Closed.** The plan gives both durations, a full state fails instead of forgetting, and changes have a `row_id`; see [the lifecycle](../alert-lifecycle.md#durations-from-the-plan).
