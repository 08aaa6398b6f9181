# U45: CI refused 38feb5bf for one failure

Status: fixed

- **Search.** The log had lost the test's name. It counted 759 tests and one skipped test fewer than a full run, which are those of the modules that depend on `runtime`.
  That module's tests then ran 40 times beside other load.
- **Cause, most likely.** `TcpTransportTest.busyNodeReadsMoreOfALiveLinkPerPollThanOfAnUnknownConnection` failed in those runs, and no other test did. It required 400 KiB in one poll,
  which also needs the kernel to have grown the socket's receive buffer. In the failed run no poll had over 184 KiB.
- **Fix.** Two deterministic tests replace it: a `LIVE` link raises its limit to 1 MiB, and a real connection applies that limit. A failed run now ends with the names of its failed tests.
- **A second cause.** A node of `RequestMemoryTest` exited at its start in a run beside other clusters. Its log was not kept. Test JVMs drew ports from one range and bound them
  seconds later, so each now locks a block of its own.
- **A third.** `RequestMemoryTest.queriesAndViewsBeyondTheLimitsAreRefused` took 273 and 300 s with twice as many runnable threads as cores, against a timeout of 180 s. Side by side it took 139 s, and 147 s
  at 322e186d. Its node polls 5,000 idle queries, which saturates the loop, and the statements get what is left. The test checks limits and no time, so its timeout is now 900 s.
