# N293: a record that was lost during its drain looked complete

Status: fixed

**Found by** `soak --lifecycle`. All replicas lost their files a second after `DROP QUERY`, and the input was trimmed. A reader got 3 s of a
record of 60 s, and then the usual "was dropped".

**Cause.** A replica called its record incomplete only once the catalog had recorded that, which takes seconds and a majority of the voters.

**Fix.** It also does so while it has finished before the end of the drain.

**Test.** `LostDrainTest`.
