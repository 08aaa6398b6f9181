# N663: A null object or a log line discarded a TCP connection

Status: fixed

The sources tester, a model, found it. With one connection per block, the record had 200 of 300 rows. A followed file that began so failed every restart.

**Cause.** As in [N581](N581-failed-agent-discards-pipe.md), whose fix covered only pipes.

**Fix.** It also covers connections and followed files. In any input, a null object supplies every key below it.

**Test.** `RotationTest.aFollowedFileMayBeginWithALogLineAndOnlyNullObjects`. Only the tester's script covers TCP.
