package org.australis.dataflow.feed;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.protocol.feed.MissingInput;

/**
 * Writes or reads the labels of one ordered sequence of messages. A label refers to the elements that it shares with the previous
 * tentative one, so an unchanged label takes one byte. A writer's first label refers to nothing.
 */
public final class LabelCodec {
    /** Bounds the memory that a comparison with a decoded label takes. */
    private static final int MAX_STREAM_INDEX = 1 << 24;

    private static final Tag[] TAGS = Tag.values();
    private static final MissingInput.Cause[] CAUSES = MissingInput.Cause.values();

    /** The ordinals are part of the wire format, and that of {@link #STABLE} of the stored one. */
    private enum Tag {
        STABLE,
        REPEATED,
        CHANGED
    }

    private Label previous = Label.STABLE;

    public void write(WireWriter writer, Label label) {
        if (label.isStable()) {
            writer.writeEnum(Tag.STABLE);
        } else if (label.equals(previous)) {
            writer.writeEnum(Tag.REPEATED);
        } else {
            writer.writeEnum(Tag.CHANGED);
            writeElements(writer, label.missing(), previous.missing(), LabelCodec::writeEntry);
            writeElements(writer, label.absentSpans(), previous.absentSpans(), LabelCodec::writeSpan);
            writer.writeVarLong(label.membershipVersion());
            previous = label;
        }
    }

    public Label read(WireReader reader) {
        Tag tag = reader.readEnum(TAGS);
        if (tag == Tag.STABLE) {
            return Label.STABLE;
        }
        if (tag == Tag.CHANGED) {
            previous = new Label(
                    readElements(reader, previous.missing(), LabelCodec::readEntry),
                    readElements(reader, previous.absentSpans(), LabelCodec::readSpan),
                    reader.readVarLong());
        }
        if (previous.isStable()) {
            throw reader.createError("a tentative label names no missing input");
        }
        return previous;
    }

    static void writeEntry(WireWriter writer, MissingInput entry) {
        writer.writeEnum(entry.cause());
        writer.writeString(entry.table());
        writer.writeString(entry.region());
        writer.writeList(entry.sites(), WireWriter::writeString);
        writer.writeString(entry.fragment());
        writer.writeLong(entry.since());
        writer.writeBoolean(entry.includesUnknownSites());
    }

    static MissingInput readEntry(WireReader reader) {
        return new MissingInput(
                reader.readEnum(CAUSES),
                reader.readString(),
                reader.readString(),
                List.copyOf(reader.readList(WireReader::readString)),
                reader.readString(),
                reader.readLong(),
                reader.readBoolean());
    }

    /** Writes each run of elements that {@code known} has as its length and start, and any other element after a length of 0. */
    private static <T> void writeElements(
            WireWriter writer, List<T> elements, List<T> known, BiConsumer<WireWriter, T> encoder) {
        writer.writeVarLong(elements.size());
        int index = 0;
        while (index < elements.size()) {
            int start = known.indexOf(elements.get(index));
            if (start < 0) {
                writer.writeVarLong(0);
                encoder.accept(writer, elements.get(index++));
                continue;
            }
            int end = start;
            while (index < elements.size()
                    && end < known.size()
                    && known.get(end).equals(elements.get(index))) {
                index++;
                end++;
            }
            writer.writeVarLong(end - start);
            writer.writeVarLong(start);
        }
    }

    private static <T> List<T> readElements(WireReader reader, List<T> known, Function<WireReader, T> decoder) {
        int count = reader.readVarInt();
        if (count > (long) known.size() + reader.remaining()) {
            throw reader.createError("a label cannot have " + count + " elements");
        }
        List<T> elements = new ArrayList<>();
        while (elements.size() < count) {
            int length = reader.readVarInt();
            if (length == 0) {
                elements.add(decoder.apply(reader));
                continue;
            }
            int start = reader.readVarInt();
            if (length > known.size() - start) {
                throw reader.createError(
                        "a label refers to " + length + " elements from " + start + " of " + known.size());
            }
            elements.addAll(known.subList(start, start + length));
        }
        return List.copyOf(elements);
    }

    private static void writeSpan(WireWriter writer, AbsentSpan span) {
        writer.writeVarLong(span.scan());
        writer.writeVarLong(span.streamEdges().size() / 2);
        int previousEdge = 0;
        for (int edge : span.streamEdges()) {
            writer.writeVarLong(edge - previousEdge);
            previousEdge = edge;
        }
        writer.writeLong(span.from());
        writer.writeLong(span.to());
        writer.writeVarLong(span.lookback());
    }

    private static AbsentSpan readSpan(WireReader reader) {
        int scan = reader.readVarInt();
        IntList edges = new IntArrayList(2);
        long edge = 0;
        for (long remainingCount = 2L * reader.readVarInt(); remainingCount > 0; remainingCount--) {
            edge += reader.readVarInt();
            if (edge > MAX_STREAM_INDEX) {
                throw reader.createError("the stream index " + edge + " exceeds " + MAX_STREAM_INDEX);
            }
            edges.add((int) edge);
        }
        return new AbsentSpan(scan, edges, reader.readLong(), reader.readLong(), reader.readVarLong());
    }
}
