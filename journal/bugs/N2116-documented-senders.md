# N2116: The manual's socket senders never closed

Status: fixed

Found by the connectors tester, a model, on real processes. The second pipeline was not read.

**Cause.** `nc -U` and `openssl s_client -quiet` keep their connection after the end of their input.

**Fix.** The manual has `nc -N` and `-no_ign_eof`. It also has `-nocommands`, without which a line that begins with `Q` or `R` would then be a command.

**Costs.** None.

**Tests.** The tester's script, which runs the manual's lines. The project's tests do not depend on those programs.
