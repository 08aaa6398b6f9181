# N2925: the start of a replay job blocks the event loop

Status: fixed

- **Found by** a developer, a model, in the stacks that nodes log for a stalled event loop, in two 10-minute storms on 300 nodes.
- **Symptom.** In the first 10 s after healing, 69 of 154 and 57 of 228 stalls of over 200 ms were in the start of a job, on 65 and 55 nodes. They took about 450 ms on average, on saturated cores.
- **Cause.** A worker prepared all tasks of a job in one task of its loop. For the first job of a query, it compiles the conditions and matches every stream.
  On 300 nodes most workers are idle otherwise. In a smaller cluster they are ingest members and later stages, whose live rows waited.
- **Fix.** Each task of a job starts in a background task of its own. A job whose query is dropped meanwhile ends.
- **Cost.** On a saturated loop the start gets a fifth of the time, like other backlog. It still runs at the loop's priority in the operating system, so it competes with other nodes on the same machine.
- **Test.** `ReplayWorkerTest`. No storm has measured the gain by itself.
