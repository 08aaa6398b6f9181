package org.australis.catalog.raft;

import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/** An upper bound on the terms in which a voter has voted, and on the entries that it has acknowledged. */
record VoteFloor(int term, TermAndIndex position) {
    static final VoteFloor INITIAL = new VoteFloor(0, TermAndIndex.INITIAL);

    static VoteFloor read(WireReader reader) {
        return new VoteFloor(reader.readInt(), TermAndIndex.read(reader));
    }

    void write(WireWriter writer) {
        writer.writeInt(term);
        position.write(writer);
    }

    /** Returns the least floor that covers both. */
    VoteFloor merge(VoteFloor other) {
        return new VoteFloor(Math.max(term, other.term), position.isBefore(other.position) ? other.position : position);
    }

    boolean covers(VoteFloor other) {
        return merge(other).equals(this);
    }
}
