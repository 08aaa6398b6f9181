# N71: a query waited for the paused only stream of a table

Status: fixed

**Found by** the history and durability testers, both models. A join stayed tentative after `PAUSE`.

**Cause.** A paused stream followed only the streams of its own table.

**Fix.** `PauseFiller` also fills it up to the slowest active stream of each query that reads it (`QueryInput`), or past all rows
if that query has none.

**Rejected.** Following the latest stream of the cluster would abandon spans that no query needs, such as the rest of a replay
beside a live table.

**Cost.** While a stream is paused, the members match the table's queries at each change of the catalog, and the answers of other
partitions list a time per stream.

**Test.** `PausedStreamTest.onlyStreamOfATableFollowsTheOtherInputOfItsQuery`.
