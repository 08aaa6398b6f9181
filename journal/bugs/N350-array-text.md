# N350: an `ARRAY_AGG` within its limit stops the node

Status: fixed

**Found** by a developer, a model, while [testing the limits](../limits-tested.md). A node with a heap of 256 MiB exited with an
`OutOfMemoryError` for one array of 28 MB whose elements contain `€`, for one of quotes, and for twelve ASCII arrays of 28 MB in one window.

**Cause.** The limit counted the encoded elements of one call. The result was built as a list of Java objects, a growing UTF-16 buffer, a
string and its bytes. JSON escapes can multiply its size by six. The memory quota saw the result only after all calls were built. An HTTP event
stream parsed the whole array into a string and a list again. One such stream ended before its row, probably for lack of heap; that did not repeat.

**Fix.** `ArrayAccumulator` writes the JSON as UTF-8, element by element, and `ArrayValues.writeArray` reads it in the same way. `ResultTextLimit` bounds
the text as it grows, and its sum over the calls of a window or frame. The bound is at least the lane's quota, which a larger output
row exceeded anyway. The stored text is unchanged.

**Cost.** A query fails if its arrays exceed that bound even though a later `HAVING` would discard them.

**Tests.** `DataLimitTest.arrayOfOver32MebibytesFailsItsQuery` and `arraysThatExceed32MebibytesTogetherFailTheirQuery`. No test reaches
the sum over the calls of a frame: in the one attempt, the query failed with a limit before the fix too.
