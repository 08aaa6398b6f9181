# U59: After trimming, the resend of a segment that was joined with others gets `TRIMMED`

Status: open

Known from the [journal](../bulk-commit.md), and seen by the storage tester, a model. Nothing is lost: the code says that the span is committed.

**Cause.** A source joins the small segments of its backlog, and the log keeps one digest per entry.

**Not built.** A digest per part needs a new format of the log. Without the joining, a quiet site's backlog makes live rows late again (N817), which is worse.
The primary could be sent the boundaries and store the digests of the parts in the entry. But a joined entry of 16 KiB has up to several hundred parts, so the chunk indexes in memory and the 15 MiB of trimmed digests would
grow by that factor. Computing them at the trim instead would read and decode all trimmed rows.

**Test.** `TrimmedResendTest.segmentThatItsSourceHadJoinedWithOthersIsAcknowledged` is expected to fail.
