# N21: `read_dataframe` returned a part of the record

Status: fixed

- **Found by** the client tester, a model.
- **Symptom.** In a split it returned 30 of 100 rows, with no error.
- **Cause.** A node that reaches no replica gives the query's start as its stable frontier. The client noticed only a null frontier, and then tried no other node.
- **Fix.** The client takes the frontier only from a status that lists a replica of the last stage, and otherwise fails over.
- **Test.** `test_failover.py`.
