# N931: spans that a member replayed to a new session ended a stall

Status: fixed

- **Found by** `soak 9001012 1 --backups`: a restarted head reported no stall for one deadline, although the only source had been silent for 3.7 s.
- **Cause.** A member begins a session with the spans of the last 5 s. They counted as progress if another session had already reported a committed frontier.
- **Fix.** Spans before a session's first progress message are no progress.
- **Test.** `InputProtocolTest.spansThatASecondMemberReplaysDoNotEndAStall`.
