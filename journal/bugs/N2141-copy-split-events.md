# N2141: COPY split an event over several rows

Status: fixed

Found by reading the drivers' sources, and reproduced by the SELECT tester, both models. 4 of 5 rows of psycopg were no JSON.

**Cause.** Each write of 64 KiB was one CopyData message.

**Fix.** An event is one message. One of over 64 KiB is encoded twice, first to measure it, so it is never in memory whole.

**Cost.** Twice the encoding time for such events.

**Tests.** `PostgresProtocolTest.copySendsEachEventAsOneRow`.
