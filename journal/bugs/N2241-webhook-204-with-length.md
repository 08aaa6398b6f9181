# N2241: A webhook repeated a change that its receiver had accepted

Status: fixed

- **Found by** a reviewer of the code's assumptions, a model: a 204 with a `Content-Length` blocks all later alerts.
- **Cause.** The status was read only after the body. The JDK also fails such a 204 without passing on its status.
- **Fix.** A status of 2xx accepts a change whatever follows it. The JDK's error for that 204 is recognized by its text, which the test pins.
- **Test.** `WebhookResponseTest.statusOf2xxAcceptsAChangeWhateverFollows`.
