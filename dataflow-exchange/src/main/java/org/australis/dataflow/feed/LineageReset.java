package org.australis.dataflow.feed;

import java.util.List;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.protocol.feed.MissingInput;
import org.australis.protocol.feed.MissingInputs;
import org.jspecify.annotations.Nullable;

/**
 * A result time at which the tentative lanes of consecutive stages all continue from empty state. Their later output is the
 * result over the input from {@code time} on, whatever gaps and lineages precede it.
 *
 * @param missing labels the output for one lookback. It names absent input, so that output is never confirmed as stable.
 */
public record LineageReset(long time, List<MissingInput> missing) {
    /** Returns the argument with the later time, or null if both are null. */
    public static @Nullable LineageReset selectLater(@Nullable LineageReset first, @Nullable LineageReset second) {
        return first == null || (second != null && second.time > first.time) ? second : first;
    }

    void write(WireWriter writer) {
        writer.writeLong(time);
        writer.writeList(missing, MissingInputCodec::writeEntry);
    }

    static LineageReset read(WireReader reader) {
        LineageReset reset = new LineageReset(reader.readLong(), reader.readList(MissingInputCodec::readEntry));
        if (MissingInputs.weighAbsentInput(reset.missing) == 0) {
            throw reader.createError("the lineage reset at " + reset.time + " names no absent input");
        }
        return reset;
    }
}
