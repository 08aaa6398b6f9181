# N2117: An agent that restarted in a split sent nothing, also to its own region

Status: fixed

Found by the connectors tester, a model, on real processes. None of 108 local rows arrived.

**Cause.** The agent waited for the status of every stream, and then until every region had admitted the spans that it sent again.

**Fix.** If another region answers, the machine's own history replaces the status of a stream whose region does not. That needs input which resumes: a spool, or a topic, which sends everything after its committed offsets again. The wait for admissions keeps a conflicting input from adding rows, so it no longer applies to the input that has itself extended the stream. Acquiring each region by itself was rejected: the other regions' rows would have to be held without a limit.

**Costs.** A stream that this machine has never sent to still needs a status.

**Tests.** `UncommittedRestartTest.aRegionThatDoesNotAnswerBlocksNoOtherStream`. The topic was checked with the tester's script.
