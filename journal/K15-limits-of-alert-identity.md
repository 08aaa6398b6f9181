# K15: the identity of an alert has limits

Status: open

It was known from the project's docs. An id triggers again after 1,000,000 later ones. A result time that moves forward by more than
`--withdraw-after` causes a false `withdrawn`. With a tolerance, two subscribers can have different ids for one alert.

**Cause.** The lifecycle has bounded memory, cannot know how far a correction will move a row, and names an alert by the first row that it
saw.

**Why there is no fix.**

- A subscriber that has confirmed n ids must tell them from all others, which takes space in proportion to n. A query of 4,000 rows/s would add
  3 GB per day to its state file and to its Kafka state. Any bound has this symptom; a key with a time never meets it.
- Two histories can be equal up to any time T after a tentative row: in one its id has a stable row after T, in the other it never has. So a
  lifecycle that ever withdraws the alert of a running query is wrong in the first. It then says `confirmed`, never `new`.
- Two subscribers on opposite sides of a split see different first rows, and each must send `new` with an id within `max_delay`. An id that is a
  function of one row, and equal for all rows within the tolerance, is equal for all rows. Changing the id later would break the link from `new` to `confirmed`.

**Test.** Three tests of `AlertStoreTest` are expected to fail, one for each part.
