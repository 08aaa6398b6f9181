# N278: After an upgrade, repeated CSV with `""` conflicted or duplicated a row

Status: fixed

Found by the operator tester, a model. A `--follow` agent failed at each start, or the record had a held row once with NULL and once with an empty string.

**Cause.** Earlier releases read `""` as NULL. This one reads an empty string, so the repeated file no longer equalled the committed or spooled rows.

**Fix.** `LegacySpans` keeps the time up to which an earlier release has read each stream, from its boundary file and its spools. Records before that time are
converted by the old rule. A spool of this release has the file `run.v2`.

**Limit.** A machine without that state compares such rows by the new rule, and reports a conflict.

**Test.** `UpgradedAgentTest`.
