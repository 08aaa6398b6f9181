# N110: a site in two regions refused every later stream

Status: fixed

**Found by** the history tester, a model, with two concurrent statements.

**Cause.** Streams beside siblings were listed without another check, and later statements validated the existing streams with the
new ones.

**Fix.** A stream is listed only by a transaction on the table entry that was validated (N3). Conflicts among stored streams
refuse no new one.

**Test.** `UnlistedStreamTest.siteInTwoRegionsBlocksNoOtherSite`.
