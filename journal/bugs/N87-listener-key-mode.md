# N87: `--listen-key` accepted a readable key

Status: fixed

Found by the restore and access tester, a model. A key with mode 644 was used.

**Cause.** The listener did not check it.

**Fix.** It uses the check of the other secrets.

**Tests.** `ListenCommandTest.aKeyThatOthersCanReadIsRefused`.
