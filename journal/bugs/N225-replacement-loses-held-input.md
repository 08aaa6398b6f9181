# N225: the replacement of a failed query left a gap

Status: fixed

- **Found by** the simulation: `soak 7341804 1 --lifecycle`, 1 of 2,351 seeds.
- **Symptom.** A query failed at 406 s. A minute later it was replaced at that boundary by SQL with a second table. `QueryRecoverer` then restarted the new version at 487 s, and readers got an error at the gap.
- **Cause.** The statement counted input before the trim limit that one ingest member still had, although nothing held it. In a trace of that seed, one member had trimmed to 427 s.
  The other answered 361 s, and trimmed to 427 s before the statement committed.
- **Fix.** `ExpiredInput` commits a `TrimSuspensionEntry` per table, and then asks every member, which answers only once its durable catalog copy has that entry. The replacement deletes the
  entry by compare-and-set, and holds the input from the same catalog version on. Members delete an unused suspension after 30 s, which makes a late statement start again, so safety needs no timer.
- **Other statements.** Continuations share the reservation. `CREATE QUERY`, the replacement of a running query or an outdated plan, and repairs read nothing before the trim limit, and commit only
  if it is unchanged. `RESUME` and the recomputation of lost state read what their own version holds.
- **Rejected.** Counting only what the failed version holds: that is the input after its checkpoint, so every new window would be refused.
- **Cost.** One more catalog transaction. Such a replacement is refused while an ingest member is down or has not copied that input.
- **Test.** `ExpiredInputTest`.
