# N2221: A vanished PostgreSQL client kept its session for ever

Status: fixed

Found by a model that read the code. The SELECT tester, a model, saw no keepalive timer in `ss -o`.

**Cause.** An idle session has no timeout, and its socket had no keepalive, so each such client kept one of the 128 sessions.

**Fix.** The socket has `SO_KEEPALIVE`.

**Tests.** `PostgresKeepaliveTest` finds the timer in `/proc/net/tcp`. Its expiry needs dropped packets and the kernel's period of two hours.
