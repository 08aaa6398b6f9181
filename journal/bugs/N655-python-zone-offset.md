# N655: The Python client misread an offset after a zone name

Status: fixed

- **Found by** the tester of the source fixes, a model.
- **Symptom.** As a `start`, `until` or boundary, `12:00 UTC+3` was 15:00 UTC, and `12:00 UTC +3` was 12:00 UTC.
- **Cause.** `pd.Timestamp` applies the POSIX sign to the first, and ignores the offset of the second.
- **Fix.** Both sign conventions are in use, so the text is refused like the dates of [N622](N622-ambiguous-python-time.md).
- **Test.** `test_offset_after_a_zone_name_is_refused`.
