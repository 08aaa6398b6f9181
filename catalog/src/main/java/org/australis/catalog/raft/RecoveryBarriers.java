package org.australis.catalog.raft;

import io.microraft.RaftNode;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.australis.core.io.Futures;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/**
 * On the leader, commits an empty entry for each voter that waits for a floor. A majority without that voter then holds
 * an entry that is newer than its reboot, so no candidate for which it had voted can still win.
 */
final class RecoveryBarriers {
    /** The committed entry that answers a request. */
    record Barrier(long requestId, TermAndIndex position) {
        static Barrier read(WireReader reader) {
            return new Barrier(reader.readLong(), TermAndIndex.read(reader));
        }

        static void write(WireWriter writer, Barrier barrier) {
            writer.writeLong(barrier.requestId);
            barrier.position.write(writer);
        }
    }

    private final Runnable commitListener;
    private final Map<String, Long> requestIdsByVoter = new TreeMap<>();
    private final Map<String, Barrier> barriersByVoter = new TreeMap<>();

    RecoveryBarriers(Runnable commitListener) {
        this.commitListener = commitListener;
    }

    List<Barrier> listBarriers() {
        return List.copyOf(barriersByVoter.values());
    }

    /** Forgets the requests, whose entries a stopped replica does not report. */
    void clearRequests() {
        requestIdsByVoter.clear();
    }

    /** Appends a barrier for the sender of {@code hello}, unless it needs none or one has been appended. */
    void handleHello(RaftNode leader, VoterHello hello) {
        String voter = hello.id().node();
        Long requestId = hello.barrierRequestId();
        if (requestId == 0 || requestId.equals(requestIdsByVoter.put(voter, requestId))) {
            return;
        }
        int term = leader.getTerm().getTerm();
        Futures.addCallbacks(
                leader.replicate(CatalogStateMachine.EMPTY_OPERATION),
                result -> {
                    if (leader.getTerm().getTerm() == term) {
                        barriersByVoter.put(
                                voter, new Barrier(requestId, new TermAndIndex(term, result.getCommitIndex())));
                        commitListener.run();
                    } else {
                        requestIdsByVoter.remove(voter, requestId);
                    }
                },
                _ -> requestIdsByVoter.remove(voter, requestId));
    }
}
