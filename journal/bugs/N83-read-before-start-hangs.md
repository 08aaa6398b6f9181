# N83: a read that ended before the start of a query never returned

Status: fixed

The clients tester, a model, found it. `read_dataframe` and `subscribe --changes --until` blocked for good.

**Cause.** No event covers the time before a query's start, and both discarded the later events.

**Fix.** A subscription whose `until` is not after the query's start begins with an empty stable event for that span, with or without input.

**Test.** `RecordCursorTest.spanBeforeTheStartIsStableWithoutInput`.
