package org.australis.ingest.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.END;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.io.Capacities;
import org.australis.core.io.Environment;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.schema.TableDefinition;
import org.australis.ingest.PartitionView;
import org.australis.ingest.ViewReads;
import org.australis.ingest.log.EncodedEntry;
import org.australis.ingest.log.LogEntry;
import org.australis.ingest.log.LogScrubber;
import org.australis.ingest.log.StreamSet;
import org.australis.ingest.state.StreamSpan;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;

/** A store with one stream. Entry {@code n + 2} is the segment {@code [n, n + 1)}. */
class LongLogTest {
    private static final TableDefinition TABLE =
            new TableDefinition("events", Schema.of(new Field("ts", DataType.TIMESTAMP)), false, 0, -1, -1, Map.of());
    private static final StreamSet STREAMS = StreamSet.fromIndexes(0);

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final SimulatedProcess process = world.addProcess("node", "region");
    private PartitionStore store;

    @Test
    void trimmingManyEntriesKeepsAllTheirDigests() {
        commitSegments(80_000, 1, 1 << 20);
        for (int round = 0; round < 4; round++) {
            store.checkpointAndTrim(END);
            world.runFor(SECOND);
        }

        assertThat(store.getLog().getRetainedFrom()).isGreaterThan(75_000);
        assertThat(store.compareTrimmedRows(new StreamSpan(STREAMS, 5, 6), createSegment(5, 1)))
                .contains(true);
    }

    @Test
    void rowsBeforeALostChunkStayReadable() {
        commitSegments(1000, 100, 16 << 10);
        List<String> paths = listChunks();
        long lostFrom = Long.parseLong(paths.get(1).replaceAll("[^0-9]", "")) - 2;
        process.getEnvironment().storage().delete(paths.get(1));
        store.close();
        store = new PartitionStore(process.getEnvironment(), "copy", TABLE, 16 << 10);
        MemberView view = store.getView();
        view.analyzeGaps();
        world.runFor(SECOND);

        assertThat(view.findReadableTime(0)).isZero();
        assertThat(view.findStepEnd(0, END, Integer.MAX_VALUE)).isEqualTo(lostFrom);
        assertThat(ViewReads.readRows(view, 0, lostFrom).rowCount()).isEqualTo(lostFrom * 100);
        assertThat(view.findReadableTime(lostFrom)).isGreaterThan(lostFrom).isEqualTo(view.getRetainedFrom());
        assertThatThrownBy(() -> ViewReads.readRows(view, 0, lostFrom + 1)).isInstanceOf(AustralisException.class);
    }

    @Test
    void scrubReachesTheEndOfALogOfManyBlocksWithinADay() {
        process.setCapacities(new Capacities(16, 4 << 20, 64, 64 << 10, 96 << 20, 1L << 30));
        commitSegments(200_000, 1, 64 << 10);
        List<String> paths = listChunks();
        String path = paths.get(paths.size() - 2);
        process.getDisk().corruptFile(path, 1000);
        Environment environment = process.getEnvironment();
        environment
                .scheduler()
                .scheduleRepeatedly(
                        environment.timeouts().heartbeatIntervalNanos(),
                        new LogScrubber(environment, store.getLog())::poll);
        world.runFor(24 * 3600 * SECOND);
        store.removeDamagedEntries();

        assertThat(process.getDisk().listFiles()).contains(path + ".damaged");
    }

    private void commitSegments(int segmentCount, int rowCount, long chunkBytes) {
        store = new PartitionStore(process.start(), "copy", TABLE, chunkBytes);
        store.append(
                EncodedEntry.encode(
                        new LogEntry.StreamCreation(List.of(new TableEntry.Stream("a", "", "region", 0, 0)))),
                null,
                PartitionView.NO_ORIGIN);
        for (int time = 0; time < segmentCount; time++) {
            store.append(createSegment(time, rowCount).encoded(), null, PartitionView.NO_ORIGIN);
        }
        store.commit(store.getLog().getLastIndex());
        store.flush(() -> {});
        world.runFor(5 * SECOND);
    }

    private List<String> listChunks() {
        return process.getDisk().listFiles().stream()
                .filter(path -> path.startsWith("copy/log/"))
                .toList();
    }

    private static SegmentRows createSegment(long time, int rowCount) {
        long[] times = new long[rowCount];
        Arrays.fill(times, time);
        Batch rows = new Batch(rowCount, times, new Column[] {new Column.Longs(times, null)});
        return SegmentRows.encode(LogEntry.Segment.describe(STREAMS, time, time + 1, rows), rows);
    }
}
