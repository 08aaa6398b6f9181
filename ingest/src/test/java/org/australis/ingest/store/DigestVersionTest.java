package org.australis.ingest.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.END;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.ingest.log.SegmentDigest.BYTEWISE_VERSION;
import static org.australis.ingest.log.SegmentDigest.CURRENT_VERSION;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.batch.RowHash;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.schema.TableDefinition;
import org.australis.core.value.Values;
import org.australis.ingest.PartitionView;
import org.australis.ingest.log.EncodedEntry;
import org.australis.ingest.log.LogEntry;
import org.australis.ingest.log.StreamSet;
import org.australis.ingest.state.StreamSpan;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;

/** A log whose segment {@code [n, n + 1)} has the bytewise digest before {@link #UPGRADE_TIME}. */
class DigestVersionTest {
    private static final TableDefinition TABLE = new TableDefinition(
            "events",
            Schema.of(new Field("ts", DataType.TIMESTAMP), new Field("name", DataType.VARCHAR.withNullable(true))),
            false,
            0,
            -1,
            -1,
            Map.of());
    private static final StreamSet STREAMS = StreamSet.fromIndexes(0);
    private static final int UPGRADE_TIME = 10;
    private static final String NAME = "FRB 20121102A";

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final PartitionStore store =
            new PartitionStore(world.addProcess("node", "region").start(), "copy", TABLE, 4 << 10);

    @Test
    void aResendIsComparedWithSegmentsOfBothVersions() {
        commitSegments();
        for (int from = UPGRADE_TIME - 2; from <= UPGRADE_TIME; from++) {
            StreamSpan part = new StreamSpan(STREAMS, from, from + 2);
            assertThat(store.hasEqualRows(part, createSegment(from, from + 2, NAME)))
                    .isTrue();
            assertThat(store.hasEqualRows(part, createSegment(from, from + 2, "other")))
                    .isFalse();
        }
    }

    @Test
    void aResendIsComparedWithTrimmedSegmentsOfOneVersion() {
        commitSegments();
        for (int round = 0; round < 4; round++) {
            store.checkpointAndTrim(END);
            world.runFor(SECOND);
        }
        assertThat(store.getLog().getRetainedFrom()).isGreaterThan(UPGRADE_TIME + 2);

        for (int from : List.of(UPGRADE_TIME - 2, UPGRADE_TIME)) {
            assertThat(compareTrimmedRows(from, NAME)).contains(true);
            assertThat(compareTrimmedRows(from, "other")).contains(false);
        }
        assertThat(compareTrimmedRows(UPGRADE_TIME - 1, NAME)).isEmpty();
    }

    @Test
    void storedDigestsKeepTheirValues() {
        SegmentRows segment = createSegment(0, 2, NAME);
        assertThat(segment.segment().digestVersion()).isEqualTo(CURRENT_VERSION);
        assertThat(segment.segment().digest()).isEqualTo(7189204593153647486L);
        assertThat(segment.withDigestVersion(BYTEWISE_VERSION).segment().digest())
                .isEqualTo(RowHash.computeDigest(createRows(0, 2, NAME)));
    }

    @Test
    void everyByteAndTheLengthOfTextChangeTheDigest() {
        Set<String> names = new HashSet<>();
        names.add(null);
        for (int length = 0; length < 20; length++) {
            names.add("\0".repeat(length));
            for (int index = 0; index < length; index++) {
                for (String character : List.of("\1", "é")) {
                    names.add("\0".repeat(index) + character + "\0".repeat(length - index - 1));
                }
            }
        }
        assertThat(names.stream()
                        .map(name -> createSegment(0, 1, name).segment().digest()))
                .doesNotHaveDuplicates();
    }

    private Optional<Boolean> compareTrimmedRows(int from, String name) {
        return store.compareTrimmedRows(new StreamSpan(STREAMS, from, from + 2), createSegment(from, from + 2, name));
    }

    private void commitSegments() {
        store.append(
                EncodedEntry.encode(
                        new LogEntry.StreamCreation(List.of(new TableEntry.Stream("a", "", "region", 0, 0)))),
                null,
                PartitionView.NO_ORIGIN);
        for (int time = 0; time < 500; time++) {
            SegmentRows segment = createSegment(time, time + 1, NAME)
                    .withDigestVersion(time < UPGRADE_TIME ? BYTEWISE_VERSION : CURRENT_VERSION);
            store.append(segment.encoded(), null, PartitionView.NO_ORIGIN);
        }
        store.commit(store.getLog().getLastIndex());
        store.flush(() -> {});
        world.runFor(5 * SECOND);
    }

    private static SegmentRows createSegment(long from, long to, String name) {
        Batch rows = createRows(from, to, name);
        return SegmentRows.encode(LogEntry.Segment.describe(STREAMS, from, to, rows), rows);
    }

    private static Batch createRows(long from, long to, String name) {
        BatchBuilder builder = new BatchBuilder(TABLE.schema(), 2);
        for (long time = from; time < to; time++) {
            builder.getColumn(0).appendLong(time);
            Values.appendConverted(builder.getColumn(1), name);
            builder.endRow(time);
        }
        return builder.buildWithTimeColumn(0);
    }
}
