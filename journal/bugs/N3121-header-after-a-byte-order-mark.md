# N3121: A header after a byte order mark was not inherited at a rotation

Status: fixed

Found by the tester of clients and connectors, a model, on real processes. `--follow` failed at a successor without a header, and so did each restart. 322e186d has it too.

**Cause.** The mark counted as a title before the header, after which the next file must have its own.

**Fix.** The first line begins after the mark.

**Costs.** None.

**Tests.** `FollowedFileTest.aHeaderAfterAByteOrderMarkIsInherited`.
