# N118: An open quote swallowed later datagrams

Status: fixed

Found by the client tester, a model. 100 of 30,000 rows reached the record.

**Cause.** A quoted field continued across datagrams.

**Fix.** It ends with its datagram, which is then one bad row.

**Costs and limits.** A scan of each datagram for quotes.

**Tests.** `UnboundedInputTest.anOpenQuoteEndsWithItsDatagram`.
