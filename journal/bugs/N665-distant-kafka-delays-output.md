# N665: A distant Kafka still delayed the output of `--max-lag`

Status: fixed

The sources tester, a model, found it after the fix of [N580](N580-distant-kafka-stops-clock.md).

**Cause.** The probes blocked the reading thread. They also shared an admin client with the requests that confirm each boundary.
That waiting behind those counted as an outage is inferred from the sawtooth, which a separate client removes.

| Round trip of 250 ms, `--max-lag 5s` | Age of the output |
|---|---|
| cc10a336, which does not probe followers | 5.5 to 6.3 s |
| The fix of N580 | 8.5 to 16.3 s |
| Failed attempt: probes in their own thread, two runs | 7.6 to 17.3 s |
| **Fix:** also with their own client, two runs | 6.7 to 7.9 s |

**Cost.** With `--max-lag`, one more connection per broker.

**Test.** Only the tester's script, with a delaying proxy, shows the delay. `KafkaInputTest` and `KafkaFollowerTest` check that the clock passes no record.
