# N97: the console mishandled short retentions, paused nodes and signing out

Status: fixed

- **Found by** the console tester, a model.
- **Symptom.** An error instead of rows with `retention = '10s'`; no message at a paused node; the SQL draft survived signing out; versions had no label; `'NULL'`
  looked like NULL; a malformed address froze the page.
- **Cause.** Each case was unhandled.
- **Fix.** After `not_found` the page reads the whole retained record. A probe of `/healthz` dims any page within 3 s. The others are direct. The wrong cause for a
  resend into a cut-off region comes from the status, and is part of K16.
- **Also.** A slow sign-in replaced the page that the user had opened meanwhile, which made `console.test.js` fail on a loaded machine.
- **Test.** `display.test.js`.
