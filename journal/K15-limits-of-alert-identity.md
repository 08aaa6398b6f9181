# K15: the identity of an alert has limits

Status: open

It was known from the project's docs. An id triggers again after 1,000,000 later ones. A result time that moves forward by more than
`--withdraw-after` causes a false `withdrawn`. With a tolerance, two subscribers can have different ids for one alert.

**Cause.** The lifecycle has bounded memory, cannot know how far a correction will move a row, and names an alert by the first row that it
saw.

**Fix.** None was implemented. Remembering every id needs an index on disk without a size limit, also in the Kafka state. A session can be
extended without a bound, so no finite delay excludes a false withdrawal. Equal ids would have to come from the stable row, which is unknown
when `new` is sent.

**Test.** Three tests of `AlertStoreTest` are expected to fail, one for each part.
