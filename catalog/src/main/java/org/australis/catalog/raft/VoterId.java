package org.australis.catalog.raft;

import io.microraft.RaftEndpoint;
import java.util.Collection;
import java.util.List;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/** A member of the Raft group. A node that loses its state draws a new {@code incarnation}, and so is a new member. */
record VoterId(String node, long incarnation) implements RaftEndpoint {
    static VoterId read(WireReader reader) {
        return new VoterId(reader.readString(), reader.readLong());
    }

    static void write(WireWriter writer, RaftEndpoint endpoint) {
        VoterId id = (VoterId) endpoint;
        writer.writeString(id.node);
        writer.writeLong(id.incarnation);
    }

    static List<RaftEndpoint> readList(WireReader reader) {
        return reader.readList(VoterId::read);
    }

    static void writeList(WireWriter writer, Collection<RaftEndpoint> endpoints) {
        writer.writeList(endpoints, VoterId::write);
    }

    @Override
    public Object getId() {
        return toString();
    }

    @Override
    public String toString() {
        return node + "#" + Long.toHexString(incarnation);
    }
}
