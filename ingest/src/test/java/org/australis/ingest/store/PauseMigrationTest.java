package org.australis.ingest.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.SECOND;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.io.Storage;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.schema.TableDefinition;
import org.australis.core.storage.FileFormat;
import org.australis.core.storage.FileFormats;
import org.australis.core.storage.RecordFile;
import org.australis.core.time.Span;
import org.australis.core.wire.WireWriter;
import org.australis.ingest.log.Chunk;
import org.australis.ingest.log.EncodedEntry;
import org.australis.ingest.log.LogEntry;
import org.australis.ingest.log.StreamSet;
import org.australis.ingest.state.PartitionState;
import org.australis.protocol.source.LogOutline;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A copy of the first release whose stream was paused in [10, 20), and is paused again from 30 on. */
class PauseMigrationTest {
    private static final TableDefinition TABLE =
            new TableDefinition("events", Schema.of(new Field("ts", DataType.TIMESTAMP)), false, 0, -1, -1, Map.of());
    private static final StreamSet STREAMS = StreamSet.fromIndexes(0);
    private static final List<LogEntry> ENTRIES = List.of(
            new LogEntry.StreamCreation(List.of(new TableEntry.Stream("a", "", "region", 0, 0))),
            LogEntry.Segment.createEmpty(STREAMS, 0, 10, false),
            new LogEntry.PauseChange(STREAMS, true),
            LogEntry.Segment.createEmpty(STREAMS, 10, 20, false),
            new LogEntry.PauseChange(STREAMS, false),
            LogEntry.Segment.createEmpty(STREAMS, 20, 30, false),
            new LogEntry.PauseChange(STREAMS, true),
            LogEntry.Segment.createEmpty(STREAMS, 30, 40, false));

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final SimulatedProcess process = world.addProcess("node", "region");
    private final Storage storage = process.start().storage();

    @ParameterizedTest
    @CsvSource({"1, 2", "1, 6", "4, 6"})
    void pausesAreAbandonedSpans(int firstIndex, int checkpointIndex) {
        writeChunk(firstIndex);
        writeCheckpoint(checkpointIndex);

        for (int startCount = 0; startCount < 2; startCount++) {
            PartitionStore store = new PartitionStore(process.getEnvironment(), "copy", TABLE, 64 << 10);
            assertThat(store.getLogged().getStream(0).getAbandonedSpans().toList())
                    .containsExactly(new Span(10, 20), new Span(30, 40));
            store.flush(store::close);
            world.runFor(SECOND);
        }
    }

    @Test
    void pausesThatTheSecondReleaseHasCopiedAreAbandonedSpans() {
        Chunk chunk = Chunk.create(storage, "copy/log/0000000000000000001.log", 1, BEGINNING, LogOutline.EMPTY);
        ENTRIES.forEach(entry -> chunk.append(EncodedEntry.encode(entry)));
        chunk.unload();
        writeCheckpoint(6);

        PartitionStore store = new PartitionStore(process.getEnvironment(), "copy", TABLE, 64 << 10, true);

        assertThat(store.getLogged().getStream(0).getAbandonedSpans().toList())
                .containsExactly(new Span(10, 20), new Span(30, 40));
    }

    private void writeChunk(int firstIndex) {
        WireWriter header = new WireWriter();
        header.writeVarLong(firstIndex);
        header.writeLong(BEGINNING);
        List<byte[]> payloads = new ArrayList<>();
        payloads.add(header.toByteArray());
        ENTRIES.stream()
                .skip(firstIndex - 1)
                .forEach(entry -> payloads.add(EncodedEntry.encode(entry).bytes()));
        writeReleasedFile("copy/log/000000000000000000" + firstIndex + ".log", FileFormats.INGEST_LOG, payloads);
    }

    /** The stream must be active at {@code index}. Its state then has no trace of an earlier pause. */
    private void writeCheckpoint(int index) {
        PartitionState state = new PartitionState();
        for (LogEntry entry : ENTRIES.subList(0, index)) {
            state.apply(entry instanceof LogEntry.PauseChange ? new LogEntry.PauseChange(STREAMS, false) : entry);
        }
        writeReleasedFile("copy/checkpoint", FileFormats.INGEST_CHECKPOINT, List.of(state.encode()));
    }

    /** Writes a file of version 1 without a sync marker. */
    private void writeReleasedFile(String path, FileFormat format, List<byte[]> payloads) {
        byte[] magic = format.magic().getBytes(StandardCharsets.US_ASCII);
        CRC32C checksum = new CRC32C();
        checksum.update(magic);
        checksum.update(1);
        WireWriter header = new WireWriter();
        header.writeRaw(magic, 0, magic.length);
        header.writeInt(1 | (int) checksum.getValue() << Byte.SIZE);
        Storage.File file = storage.open(path);
        file.append(header.array(), 0, header.size());
        RecordFile recordFile = RecordFile.open(file, path, format);
        payloads.forEach(recordFile::append);
        recordFile.close();
    }
}
