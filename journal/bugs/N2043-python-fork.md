# N2043: After a fork, Python read the responses of other processes

Status: fixed

- **Found by** the client tester, a model: `send_rows` returned for refused rows in 3 to 7 of 12 calls.
- **Cause.** The children inherited the pooled connections.
- **Fix.** Each process has its own pool. A subscription that began before the fork raises `invalid` in the child.
- **Test.** `python/tests/test_fork.py`.
