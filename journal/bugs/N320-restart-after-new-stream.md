# N320: A restart conflicted after a stream with skipped rows was created

Status: fixed

Found by the client tester, a model. A `--follow --on-error skip` agent failed at each restart.

**Cause.** The running agent had sent the span of the skipped rows without them. These rejections were not stored, so the restart accepted the rows.

**Fix.** `UnknownStreamRows` keeps their digests, and they are stored when the run takes over the stream. Storing them at once would also reject them for a
repetition whose span is still open, or for another agent of the same file.

**Limit.** It keeps the last 200,000 such records, on this machine. An earlier one after the stream's start is still a conflict, which `--resume` passes.

**Tests.** `RepeatedRejectionTest`.
