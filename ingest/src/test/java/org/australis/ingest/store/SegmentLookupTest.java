package org.australis.ingest.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.australis.core.time.Timestamps;
import org.australis.ingest.log.EncodedEntry;
import org.australis.ingest.log.EntryLog;
import org.australis.ingest.log.LogEntry;
import org.australis.ingest.log.StreamSet;
import org.australis.protocol.source.LogOutline;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;

/** The entries that the comparison of a resent segment visits. */
class SegmentLookupTest {
    private final SimulatedWorld world = new SimulatedWorld(1);
    private final EntryLog log = new EntryLog(
            world.addProcess("node", "region").start(),
            "log",
            16 << 10,
            LogOutline.EMPTY,
            Timestamps.BEGINNING,
            _ -> false,
            null);

    @Test
    void aLookupVisitsOnlyTheSegmentsOfItsStreamsInLoadedAndUnloadedChunks() {
        int streamCount = 10_000;
        for (int stream = 0; stream < streamCount; stream++) {
            appendSegment(stream, stream + 1);
        }
        for (int stream = 0; stream < streamCount; stream++) {
            assertThat(listIndexes(stream, stream + 1)).containsExactly(stream + 1L);
        }
        assertThat(listIndexes(500, 502)).containsExactly(502L, 501L);
    }

    @Test
    void aLookupSeesLaterAppendsAndTruncations() {
        appendSegment(0, 1);
        assertThat(listIndexes(0, 1)).containsExactly(1L);
        appendSegment(0, 100);
        appendSegment(0, 2);
        assertThat(listIndexes(1, 2)).containsExactly(3L, 2L);
        log.truncateAfter(1);
        log.sync(() -> {});
        world.runFor(Timestamps.SECOND);
        appendSegment(5, 6);
        assertThat(listIndexes(1, 2)).isEmpty();
        assertThat(listIndexes(0, 6)).containsExactly(2L, 1L);
    }

    private void appendSegment(int fromStream, int toStream) {
        LogEntry.Segment segment = new LogEntry.Segment(createStreams(fromStream, toStream), 0, 10, false, 1, 5, 6, 0);
        log.append(EncodedEntry.encode(segment, new byte[1]));
    }

    private List<Long> listIndexes(int fromStream, int toStream) {
        List<Long> indexes = new ArrayList<>();
        log.visitSegments(1, 0, 10, createStreams(fromStream, toStream), (index, _) -> indexes.add(index));
        return indexes;
    }

    private static StreamSet createStreams(int fromStream, int toStream) {
        StreamSet streams = new StreamSet();
        streams.set(fromStream, toStream);
        return streams;
    }
}
