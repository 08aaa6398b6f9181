# N2381: `export` trusted a surviving replica that lagged but was still `stable`

Status: fixed

Found by the tester of the fixes, a model. With `max_delay = '30s'` and one crash, `export` exited with 0 and had 100 of 150,000 delivered rows.

**Cause.** The first fix of [N2021](N2021-export-in-split.md) took the state `stable` as a proof under live input. That state bounds only the age of a replica's input.

**Fix.** While a replica is silent, another must have reached the confirmed frontiers. Under live input, the status keeps those frontiers fixed and asks the `stable` replicas again, until they have.

**Cost.** While a replica is down, a status can take up to 2.5 s. An export without `--until` fails while the survivor trails live input by more than that, or while a temporal join waits for an event stream.

**Tests.** `RecordFrontierTest`, and `LaggingRecordTest.survivorProvesTheEndOfTheRecordUnderLiveInput`.
