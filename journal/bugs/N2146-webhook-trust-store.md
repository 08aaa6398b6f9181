# N2146: A webhook's trust store did not work as documented

Status: fixed

- **Found by** the client tester, a model: 0 of 2 changes were posted.
- **Cause.** The manual omitted the password, without which the JVM reads no certificate from a PKCS12 store.
- **Fix.** The manual names both properties.
- **Test.** None in the suite, since only the manual changed. The tester's script follows the manual, with a real HTTPS receiver.
