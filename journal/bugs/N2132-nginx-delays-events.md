# N2132: Behind a default nginx, alerts were 12 s late

Status: fixed

- **Found by** the client tester, a model.
- **Cause.** nginx buffers a proxied response, unless that says otherwise.
- **Fix.** Streamed responses have `X-Accel-Buffering: no`.
- **Test.** `HttpApiTest` checks the header. The tester's script passes with a real nginx.
