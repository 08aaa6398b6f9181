# N3123: the Python client never gets past an event of a few million rows

Status: fixed

- **Found by** the client tester, a model.
- **Symptom.** The HTTP event stream was silent for 5 s before a window of 5 million rows. Python leaves a node after 2.5 s of silence, and each new connection began the same work again.
- **Cause.** The thread that writes the response also sorts a large event.
- **Fix.** Another thread sorts it. Meanwhile the response gets a space, or a comment in server-sent events, every 0.5 s.
- **Not chosen.** A `status` event would separate an undo from its replacement. A growing timeout in Python would slow its failover.
- **Test.** `KeepaliveTest` covers the padding. The size that shows the bug depends on the CPU, so the whole path was checked only with the tester's script.
