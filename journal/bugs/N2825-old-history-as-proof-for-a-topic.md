# N2825: A machine's old history proved a span that its topic's agent did not read

Status: fixed

Found by the clients tester, a model, on real processes. Another run had advanced the group: on another machine before a restore of the cluster, or for another table. 100 rows were missing without a hole. In a split, the agent failed with a conflict instead.

**Cause.** The same input id counted as a proof from the stream's boundary on, but the feed omits the rows before the group's acknowledged time.

**Fix.** That proof begins at the acknowledged time, and the span before it is a gap. If the history has replaced the status of a region that does not answer, that span is only left unsent, since the other run has probably committed it.

**Costs.** A quiet stream that only this machine has extended gets a gap after a run on another one, unless the command selects its streams.

**Tests.** `KafkaLossTest.theSpanThatAnotherRunOfTheGroupHasReadIsAGap`. The split was checked with the tester's script.
