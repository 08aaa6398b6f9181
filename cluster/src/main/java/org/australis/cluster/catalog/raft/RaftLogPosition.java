package org.australis.cluster.catalog.raft;

import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/** The term and index of a log entry. A log that ends at a later position holds every committed entry of another. */
record RaftLogPosition(int term, long index) {
    static final RaftLogPosition INITIAL = new RaftLogPosition(0, 0);

    static RaftLogPosition read(WireReader reader) {
        return new RaftLogPosition(reader.readInt(), reader.readVarLong());
    }

    void write(WireWriter writer) {
        writer.writeInt(term);
        writer.writeVarLong(index);
    }

    boolean isBefore(RaftLogPosition other) {
        return term < other.term || (term == other.term && index < other.index);
    }
}
