package org.australis.dataflow;

import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/** One partition of one stage of a query. */
record FragmentId(long queryId, int stage, int partition) {
    static final String ROOT_DIRECTORY = "fragments";

    String toDirectory() {
        return ROOT_DIRECTORY + "/" + queryId + "-" + stage + "-" + partition;
    }

    void write(WireWriter writer) {
        writer.writeVarLong(queryId);
        writer.writeVarLong(stage);
        writer.writeVarLong(partition);
    }

    static FragmentId read(WireReader reader) {
        return new FragmentId(reader.readVarLong(), reader.readVarInt(), reader.readVarInt());
    }
}
