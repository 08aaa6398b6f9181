package org.australis.dataflow;

import java.util.List;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/**
 * A time beyond which a replica has delivered no stable output.
 *
 * @param isComplete false if later output may have been delivered before a loss or a possible rollback of this node's disk, by an evicted peer, or by the
 *     version that this one recomputes
 * @param replicas the fragment's nodes. A complete frontier also covers each earlier peer that is not among them.
 */
record DeliveredFrontier(long time, boolean isComplete, List<String> replicas) {
    static final DeliveredFrontier UNKNOWN = new DeliveredFrontier(Timestamps.BEGINNING, false, List.of());

    void write(WireWriter writer) {
        writer.writeLong(time);
        writer.writeBoolean(isComplete);
        writer.writeList(replicas, WireWriter::writeString);
    }

    static DeliveredFrontier read(WireReader reader) {
        return new DeliveredFrontier(reader.readLong(), reader.readBoolean(), reader.readList(WireReader::readString));
    }
}
