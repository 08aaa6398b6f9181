# N190: idle subscribers blocked those of other queries

Status: fixed

Found by the size tester, a model. Four HTTP clients did not read a query with windows of 10 MB. The reader of another query at that node got no rows until they closed.

**Cause.** The fix of K23 made large events wait for `SubscriberMemory`, which a stream held while its socket was unwritable.

**Fix.** While that memory is exhausted, a stream that holds large events and waits for its client writes them to a temporary file (`SpoolingStream`). Its subscription stays paused until the file is sent. Closing such streams was rejected: a slow client would never finish a large event.

**Cost.** Temporary disk space for the JSON of about two events per stream. If the file cannot be written, the connection is closed, and the client resumes from its cursor.

**Test.** `RequestMemoryTest.idleSubscribersDelayNoOtherAndMissNothing`.
