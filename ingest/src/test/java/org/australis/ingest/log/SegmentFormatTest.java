package org.australis.ingest.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import org.australis.core.AustralisException;
import org.australis.core.io.Environment;
import org.australis.core.wire.WireWriter;
import org.australis.protocol.source.InputPosition;
import org.australis.protocol.source.LogOutline;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;

class SegmentFormatTest {
    private static final StreamSet STREAMS = StreamSet.fromIndexes(0, 2);
    private static final InputPosition POSITION = new InputPosition("topic", 7, new byte[] {1, 2, 3});
    private static final LogEntry.Segment PLAIN_SEGMENT = new LogEntry.Segment(STREAMS, 0, 10, false, 2, 3, 6, 99);

    @Test
    void segmentWithoutAttributesHasTheBytesOfVersion3() {
        assertThat(EncodedEntry.encode(PLAIN_SEGMENT).bytes()).isEqualTo(encodeWithFlags(0));
        assertThat(EncodedEntry.decode(encodeWithFlags(1)).entry())
                .isEqualTo(new LogEntry.Segment(STREAMS, 0, 10, true, 2, 3, 6, 99, 0, 0, null));
    }

    @Test
    void unknownFlagIsRefused() {
        assertThatThrownBy(() -> EncodedEntry.decode(encodeWithFlags(8)))
                .isInstanceOf(AustralisException.class)
                .hasMessageContaining("flags 8");
    }

    @Test
    void attributesAreReadFromTheRecordsAndFromTheIndex() {
        List<LogEntry> segments = List.of(
                PLAIN_SEGMENT,
                PLAIN_SEGMENT.withAttributes(300, null),
                new LogEntry.Segment(STREAMS, 0, 10, false, 2, 3, 6, 99, 1, 0, POSITION),
                LogEntry.Segment.createEmpty(STREAMS, 10, 20, true).withAttributes(4, POSITION));
        SimulatedWorld world = new SimulatedWorld(1);
        Environment environment = world.addProcess("node", "region").start();
        Chunk chunk = Chunk.create(environment.storage(), "chunk", 1, BEGINNING, new LogOutline(List.of(), 0));
        segments.forEach(segment -> chunk.append(EncodedEntry.encode(segment)));
        chunk.seal();
        chunk.sync(chunk::unload);
        world.runFor(SECOND);

        assertThat(chunk.getEntries()).isEqualTo(segments);
        assertThat(Chunk.open(environment.storage(), "chunk", 0).getEntries()).isEqualTo(segments);
    }

    @Test
    void onlyThePartAtTheEndInheritsTheInputPosition() {
        LogEntry.Segment whole = PLAIN_SEGMENT.withAttributes(2, POSITION);
        LogEntry.Segment first = new LogEntry.Segment(STREAMS, 0, 8, false, 2, 3, 6, 99).inheritAttributes(whole);
        LogEntry.Segment last =
                LogEntry.Segment.createEmpty(STREAMS, 8, 10, false).inheritAttributes(whole);

        assertThat(first.schemaVersion()).isEqualTo(2);
        assertThat(first.inputPosition()).isNull();
        assertThat(last.inputPosition()).isEqualTo(POSITION);
    }

    @Test
    void oversizedCheckpointIsRefused() {
        assertThatThrownBy(() -> new InputPosition("topic", 0, new byte[InputPosition.MAX_CHECKPOINT_BYTES + 1]))
                .hasMessageContaining("a checkpoint of 8193 bytes");
    }

    private static byte[] encodeWithFlags(int flags) {
        WireWriter writer = new WireWriter();
        writer.writeEnum(LogEntry.Type.SEGMENT);
        StreamSets.write(writer, STREAMS);
        writer.writeLong(0);
        writer.writeLong(10);
        writer.writeByte(flags);
        writer.writeVarLong(2);
        writer.writeLong(3);
        writer.writeLong(6);
        writer.writeLong(99);
        return writer.toByteArray();
    }
}
