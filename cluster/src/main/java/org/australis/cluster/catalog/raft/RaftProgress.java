package org.australis.cluster.catalog.raft;

import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/**
 * A term and a log length. A voter is never behind what one of its messages has proved, unless its disk has been rolled
 * back or damaged.
 */
record RaftProgress(int term, long lastIndex) {
    static final RaftProgress INITIAL = new RaftProgress(0, 0);

    /** Returns what the sender of a message has made durable. */
    static RaftProgress deriveFrom(RaftMessage message) {
        if (message instanceof AppendEntriesSuccessResponse response) {
            return new RaftProgress(response.getTerm(), response.getLastLogIndex());
        }
        if (message instanceof AppendEntriesRequest request) {
            return new RaftProgress(
                    request.getTerm(),
                    request.getPreviousLogIndex() + request.getLogEntries().size());
        }
        // A pre-vote names a term that its sender has not entered.
        return message instanceof PreVoteRequest || message instanceof PreVoteResponse
                ? INITIAL
                : new RaftProgress(message.getTerm(), 0);
    }

    static RaftProgress read(WireReader reader) {
        return new RaftProgress(reader.readInt(), reader.readVarLong());
    }

    void write(WireWriter writer) {
        writer.writeInt(term);
        writer.writeVarLong(lastIndex);
    }

    boolean isBehind(RaftProgress other) {
        return term < other.term || (term == other.term && lastIndex < other.lastIndex);
    }
}
