# N60: a window of over 64 MiB stopped every ingest member

Status: fixed

**Found** by the SQL and dataflow testers, both models. A 70 MB window within its quota ended three of four nodes, and again after their restart.

**Cause.** The rows of one timestamp are one segment, which was one message of at most 64 MiB. `send` threw on the event loop, and the consumer
then asked the next member.

**Fix.** A node's answer on a feed session leaves in parts under the link's credit (`MessageQueues`), and the receiver collects them per session.
Lifting the limit alone would have traded the exception for an `OutOfMemoryError`: by the code, a segment was copied into the message, into
frames for each consumer, into a doubling buffer, out of it, and twice more into the log. `ChunkedBytes` shares one encoding among all of them.
Dividing a timestamp into several segments was not built, since a timestamp is the only cursor of every protocol.

**Cost.** Wire protocol 4. A large segment moves at 4 MiB per round trip at most. Its transfer on a link of a few Mbit/s was not tested.

**Test.** `LargeResultTest.scanOutputOfOneWindowMayExceedTheMessageLimit` and `LargeMessageTest`.
