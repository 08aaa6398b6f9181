# U53: after an overload, each query fetches its span alone

Status: ruled out for the present runtime

- **Found by** an audit of the journal by a model.
- **Symptom.** Before replay jobs, one correction took 2.4 GB on the WAN for 100 MB of input.
- **Check.** In the simulation, a correction of 10 minutes with 1.2 million unbuffered rows took 17.9 MB on the WAN for one query, and 18.0 MB for twelve on the same nodes. Their jobs share one read. The original overload was not repeated, and stages that read another stage use no jobs.
- **Test.** `SharedCorrectionTest`.
