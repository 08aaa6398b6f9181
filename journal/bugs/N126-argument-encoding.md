# N126: arguments lost their non-ASCII characters

Status: fixed

- **Found by** the client tester, a model.
- **Symptom.** Without a locale, `sql -e` stored `'η Car'` with U+FFFD, and the query never matched.
- **Cause.** The JVM decodes arguments in the encoding of the locale, which was ASCII.
- **Fix.** The launcher replaces an ASCII locale by `C.UTF-8`. An argument that still cannot be decoded is refused.
- **Test.** `ArgumentEncodingTest`.
