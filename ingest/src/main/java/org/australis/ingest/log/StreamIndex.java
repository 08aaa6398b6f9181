package org.australis.ingest.log;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.List;

/** The offsets of a chunk's segments that have rows, by stream. */
final class StreamIndex {
    /** A segment of more streams matches every lookup, which bounds the size of the index. */
    private static final int MAX_INDEXED_STREAM_COUNT = 8;

    private final Int2ObjectMap<IntArrayList> offsetsByStream = new Int2ObjectOpenHashMap<>();
    private final BitSet unindexedOffsets = new BitSet();
    private final StreamSet streamsWithRows = new StreamSet();
    private int entryCount;

    StreamSet getStreams() {
        return streamsWithRows;
    }

    /** Indexes the entries that were appended since the last call. */
    void addEntries(List<LogEntry> entries) {
        for (; entryCount < entries.size(); entryCount++) {
            if (entries.get(entryCount) instanceof LogEntry.Segment segment && segment.rowCount() > 0) {
                streamsWithRows.or(segment.streams());
                if (segment.streams().cardinality() > MAX_INDEXED_STREAM_COUNT) {
                    unindexedOffsets.set(entryCount);
                } else {
                    segment.streams().stream()
                            .forEach(stream -> offsetsByStream
                                    .computeIfAbsent(stream, _ -> new IntArrayList(1))
                                    .add(entryCount));
                }
            }
        }
    }

    /** Returns a superset of the offsets of the segments that have rows and one of {@code streams}. */
    BitSet findOffsets(StreamSet streams) {
        BitSet offsets = (BitSet) unindexedOffsets.clone();
        for (int stream = streams.nextSetBit(0); stream >= 0; stream = streams.nextSetBit(stream + 1)) {
            IntArrayList streamOffsets = offsetsByStream.get(stream);
            for (int index = 0; streamOffsets != null && index < streamOffsets.size(); index++) {
                offsets.set(streamOffsets.getInt(index));
            }
        }
        return offsets;
    }
}
