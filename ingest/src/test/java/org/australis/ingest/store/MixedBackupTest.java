package org.australis.ingest.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.io.Environment;
import org.australis.core.io.Storage;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.schema.TableDefinition;
import org.australis.ingest.PartitionView;
import org.australis.ingest.log.EncodedEntry;
import org.australis.ingest.log.EntryLog;
import org.australis.ingest.log.LogEntry;
import org.australis.ingest.log.StreamSet;
import org.australis.protocol.source.Term;
import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy whose files are from two times: before its uncommitted entries were replaced by those of a later term, and after. */
class MixedBackupTest {
    private static final TableDefinition TABLE =
            new TableDefinition("events", Schema.of(new Field("ts", DataType.TIMESTAMP)), false, 0, -1, -1, Map.of());
    private static final long SMALL_CHUNK_BYTES = 300;

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final SimulatedProcess process = world.addProcess("node", "region");
    private final List<LogEntry> earlierLog = new ArrayList<>();
    private final List<LogEntry> laterLog = new ArrayList<>();
    private SimulatedDisk earlierDisk;
    private SimulatedDisk laterDisk;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void everyMixOfFilesOpensAsPartOfOneLog(int commonSegmentCount) {
        writeLogs(commonSegmentCount, SMALL_CHUNK_BYTES);
        Set<String> paths = new TreeSet<>(earlierDisk.listFiles());
        paths.addAll(laterDisk.listFiles());
        for (int mask = 0; mask < 1 << paths.size(); mask++) {
            SimulatedDisk backup = laterDisk.createEmptyBackup();
            int bit = 0;
            for (String path : paths) {
                (((mask >> bit++) & 1) == 0 ? earlierDisk : laterDisk).copyFile(path, backup);
            }
            process.restoreDisk(backup);
            assertPartOfOneLog(new PartitionStore(process.start(), "copy", TABLE, SMALL_CHUNK_BYTES));
        }
    }

    @Test
    void fileThatWasReadDuringTheTruncationOpensAsPartOfOneLog() {
        writeLogs(2, 1 << 20);
        String path = "copy/log/0000000000000000001.log";
        process.restoreDisk(earlierDisk);
        Storage.File earlierFile = process.start().storage().open(path);
        byte[] earlierBytes = new byte[(int) earlierFile.size()];
        earlierFile.read(0, earlierBytes, 0, earlierBytes.length);
        for (int length = 1; length < earlierBytes.length; length++) {
            process.restoreDisk(laterDisk);
            Environment environment = process.start();
            environment.storage().open(path).overwrite(0, Arrays.copyOf(earlierBytes, length));
            assertPartOfOneLog(new PartitionStore(environment, "copy", TABLE, 1 << 20));
        }
    }

    /** Peers compare only the outline, so each entry must be the one that the outline stands for. */
    private void assertPartOfOneLog(PartitionStore store) {
        List<LogEntry> expectedLog =
                store.getLogged().getLastPosition().term().generation() == 2 ? laterLog : earlierLog;
        EntryLog log = store.getLog();
        for (int index = 1; index <= log.getLastIndex(); index++) {
            if (log.findChunkStart(index) > 0) {
                assertThat(EncodedEntry.decode(log.readEntry(index).bytes()).entry())
                        .isEqualTo(expectedLog.get(index - 1));
            }
        }
    }

    /** Both logs have a {@code TermStart} after their common prefix, so their records and chunks begin at equal positions. */
    private void writeLogs(int commonSegmentCount, long maxChunkBytes) {
        PartitionStore store = new PartitionStore(process.start(), "copy", TABLE, maxChunkBytes);
        appendEntry(store, earlierLog, createTermStart(1));
        appendEntry(
                store,
                earlierLog,
                EncodedEntry.encode(new LogEntry.StreamCreation(List.of(
                        new TableEntry.Stream("a", "", "region", 0, 0),
                        new TableEntry.Stream("b", "", "region", 0, 0)))));
        appendSegments(store, earlierLog, 0, commonSegmentCount);
        store.commit(earlierLog.size());
        laterLog.addAll(earlierLog);
        appendEntry(store, earlierLog, createTermStart(1));
        appendSegments(store, earlierLog, 0, 10);
        earlierDisk = flushAndCopy(store);

        store.truncateAfter(laterLog.size());
        flushAndCopy(store);
        appendEntry(store, laterLog, createTermStart(2));
        appendSegments(store, laterLog, 1, 10);
        store.commit(laterLog.size() - 2L);
        laterDisk = flushAndCopy(store);
    }

    private SimulatedDisk flushAndCopy(PartitionStore store) {
        store.flush(() -> {});
        world.runFor(SECOND);
        return process.getDisk().copy();
    }

    private static EncodedEntry createTermStart(int generation) {
        return EncodedEntry.encode(new LogEntry.TermStart(new Term(1, generation, 0)));
    }

    private static void appendSegments(PartitionStore store, List<LogEntry> entries, int stream, int segmentCount) {
        for (int count = 0; count < segmentCount; count++) {
            long[] times = {store.getLogged().getStream(stream).getCoverage().getFrontier()};
            Batch rows = new Batch(1, times, new Column[] {new Column.Longs(times, null)});
            LogEntry.Segment segment =
                    LogEntry.Segment.describe(StreamSet.fromIndexes(stream), times[0], times[0] + 1, rows);
            appendEntry(store, entries, SegmentRows.encode(segment, rows).encoded());
        }
    }

    private static void appendEntry(PartitionStore store, List<LogEntry> entries, EncodedEntry entry) {
        store.append(entry, null, PartitionView.NO_ORIGIN);
        entries.add(entry.entry());
    }
}
