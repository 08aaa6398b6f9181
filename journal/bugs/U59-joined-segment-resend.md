# U59: After trimming, the resend of a segment that was joined with others gets `TRIMMED`

Status: open

Known from the [journal](../bulk-commit.md), and seen by the storage tester, a model. Nothing is lost: the code says that the span is committed.

**Cause.** A source joins the small segments of its backlog, and the log keeps one digest per entry.

**Not built.** A digest per part needs a new format of the log. Without the joining, a quiet site's backlog makes live rows late again (N817), which is worse.

**Test.** `TrimmedResendTest.segmentThatItsSourceHadJoinedWithOthersIsAcknowledged` is expected to fail.
