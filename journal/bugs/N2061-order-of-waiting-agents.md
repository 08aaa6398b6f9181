# N2061: Agents that waited through an outage committed in random order

Status: fixed

Found by the connectors tester, a model, on real processes. Of five observations that were ingested during an outage, two or three were declared empty by a later one.

**Cause.** A command waited for the cluster before it took any lock, and the locks were polled without a queue. A command also recovered the captures of later ones before its own input.

**Fix.** `CommandQueue`. A command enters it before it connects, with its selection of streams, or with all while only its rows can tell. No later command locks such a stream. It leaves once it has locked the streams of its files, of its ended pipe or of its first rows, or has found its input empty.

**Costs.** A command without a selection delays later ones of the machine until it has read its files, or while it is stopped before that. A stream that first occurs late in a pipe that has not ended is not reserved.

**Tests.** `WaitingAgentTest`.
