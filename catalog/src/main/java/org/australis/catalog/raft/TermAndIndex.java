package org.australis.catalog.raft;

import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/** A Raft term and a log index, ordered by term and then by index. */
record TermAndIndex(int term, long index) {
    static final TermAndIndex INITIAL = new TermAndIndex(0, 0);

    static TermAndIndex read(WireReader reader) {
        return new TermAndIndex(reader.readInt(), reader.readVarLong());
    }

    void write(WireWriter writer) {
        writer.writeInt(term);
        writer.writeVarLong(index);
    }

    boolean isBefore(TermAndIndex other) {
        return term < other.term || (term == other.term && index < other.index);
    }
}
