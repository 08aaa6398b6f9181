package org.australis.ingest.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.END;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Span;
import org.australis.ingest.PartitionView;
import org.australis.ingest.ViewReads;
import org.australis.ingest.log.EncodedEntry;
import org.australis.ingest.log.LogEntry;
import org.australis.ingest.log.StreamSet;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The view of one store with one stream, whose only column is the time. */
class PartitionStoreTest {
    private static final long TICK = 50 * MILLISECOND;
    private static final long ORIGIN = SimulatedWorld.WALL_CLOCK_ORIGIN;
    private static final TableDefinition TABLE =
            new TableDefinition("events", Schema.of(new Field("ts", DataType.TIMESTAMP)), false, 0, -1, -1, Map.of());

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final SimulatedProcess process = world.addProcess("node", "region");
    private final List<String> events = new ArrayList<>();
    private PartitionStore store;

    @BeforeEach
    void createStore() {
        store = new PartitionStore(process.start(), "copy", TABLE, 64 << 10);
        store.append(
                EncodedEntry.encode(
                        new LogEntry.StreamCreation(List.of(new TableEntry.Stream("a", "", "region", 0, 0)))),
                null,
                PartitionView.NO_ORIGIN);
        store.commit(1);
        store.getView().addObserver(new RecordingObserver());
    }

    @Test
    void readsEachRowOnceWhileOffersAndTheLogOverlap() {
        store.offer(createSegment(10, 30, 15, 25), getNow());
        Batch cached = ViewReads.readRows(store.getView(), 0, 20);
        store.append(createSegment(20, 40, 25, 35), null, getNow());
        store.offer(createSegment(0, 50, 5, 15, 25, 35, 45), getNow());

        assertThat(listTimes(cached)).containsExactly(15);
        assertThat(listTimes(ViewReads.readRows(store.getView(), 0, 20))).containsExactly(5, 15);
        assertThat(listTimes(ViewReads.readRows(store.getView(), BEGINNING, END)))
                .containsExactly(5, 15, 25, 35, 45);

        assertThat(events).containsExactly("live 10-30", "live 30-40", "live 0-10", "live 40-50");
    }

    @Test
    void resetsListenersWhenTheLogContradictsAnOffer() {
        store.offer(createSegment(0, 10, 5), getNow());
        store.append(createSegment(0, 10, 6), null, getNow());

        assertThat(events).containsExactly("live 0-10", "reset");
        assertThat(listTimes(ViewReads.readRows(store.getView(), BEGINNING, END)))
                .containsExactly(6);
    }

    @Test
    void resetsListenersWhenTheLogCoversAnExpiredOffer() {
        long lowBytes = 100 << 20;
        // A truncation moves the segment to the offers on disk.
        store.append(createSegment(0, 10, 5), null, getNow());
        store.truncateAfter(1);
        store.flush(() -> {});
        store.limitOffers(lowBytes, getNow());
        world.runFor(7 * SECOND);
        store.offer(createSegment(10, 20, 15), getNow());

        store.limitOffers(lowBytes, getNow());

        assertThat(store.getView().getStreams().getFirst().listUncommittedSpans())
                .containsExactly(new Span(10, 20));
        assertThat(listTimes(ViewReads.readRows(store.getView(), BEGINNING, END)))
                .containsExactly(15);
        assertThat(events).containsExactly("live 0-10", "live 10-20");

        store.append(createSegment(0, 10), null, getNow());

        assertThat(events).containsExactly("live 0-10", "live 10-20", "reset");
    }

    @Test
    void keepsTruncatedSegmentsReadable() {
        store.append(createSegment(0, 10, 5), null, getNow());
        store.truncateAfter(1);

        assertThat(listTimes(ViewReads.readRows(store.getView(), BEGINNING, END)))
                .containsExactly(5);
        assertThat(store.getLogged().getStream(0).getCoverage().getFrontier()).isZero();
        assertThat(events).containsExactly("live 0-10");
    }

    @Test
    void reportsOnlyTheRowsOfAClosingSegmentAndReplaysRecentArrivals() {
        store.append(createSegment(0, 10), null, getNow());
        world.runFor(6 * SECOND);
        store.append(createSegment(10, END, 15), null, getNow());
        assertThat(events).containsExactly("live 0-10", "live 10-16");

        events.clear();
        store.getView().addObserver(new RecordingObserver());
        assertThat(events).containsExactly("live 10-16");
    }

    @Test
    void readersThatStartAtDifferentTimesShareTheirStepEnds() {
        int tickCount = 4000;
        for (long index = 0; index < tickCount; index++) {
            // Backlog and live segments alternate, as after an outage of the source.
            long from = ORIGIN + (index / 2 + (index % 2) * tickCount / 2) * TICK;
            store.append(
                    createSegment(
                            from,
                            from + TICK,
                            LongStream.range(0, 100)
                                    .map(row -> from + row * TICK / 100)
                                    .toArray()),
                    null,
                    PartitionView.NO_ORIGIN);
        }

        List<Long> first = listStepEnds(BEGINNING, 2000);
        List<Long> second = listStepEnds(ORIGIN + 777 * MILLISECOND, 2000);

        assertThat(first).hasSizeBetween(200, 450).containsAll(second.subList(3, second.size()));
        assertThat(first.subList(0, first.size() - 1)).allMatch(end -> end % TICK == 0);
    }

    @Test
    void splitsASegmentThatExceedsTheStep() {
        store.append(
                createSegment(
                        0,
                        END,
                        LongStream.range(0, 50_000)
                                .map(row -> ORIGIN + row * 1000)
                                .toArray()),
                null,
                PartitionView.NO_ORIGIN);

        assertThat(listStepEnds(0, 1000)).hasSizeBetween(50, 110);
    }

    @Test
    void recoversTheSyncedEntriesAfterEachPowerLoss() {
        SplittableRandom random = world.createRandom();
        for (int round = 0; round < 60; round++) {
            CompletableFuture<Boolean> flushed = new CompletableFuture<>();
            store.flush(() -> flushed.complete(true));
            world.await(flushed, SECOND);
            for (int count = random.nextInt(40); count > 0; count--) {
                long from = (store.getLog().getLastIndex() - 1) * SECOND;
                store.append(
                        createSegment(
                                from,
                                from + SECOND,
                                LongStream.range(0, 1000)
                                        .map(row -> from + row * MILLISECOND)
                                        .toArray()),
                        null,
                        PartitionView.NO_ORIGIN);
                store.getLog().sync(() -> {});
                world.runFor(random.nextLong(MILLISECOND));
            }
            long syncedIndex = store.getLog().getSyncedIndex();
            store.commit(random.nextLong(syncedIndex + 1));

            process.powerOff();
            store = new PartitionStore(process.start(), "copy", TABLE, 64 << 10);

            assertThat(store.getLog().getLastIndex()).isGreaterThanOrEqualTo(syncedIndex);
            assertThat(ViewReads.readRows(store.getView(), BEGINNING, END).rowCount())
                    .isEqualTo((store.getLog().getLastIndex() - 1) * 1000);
        }
    }

    /** Steps to the end, and checks the size of each step and that each row is read once. */
    private List<Long> listStepEnds(long start, int maxRowCount) {
        List<Long> ends = new ArrayList<>();
        long rowCount = 0;
        for (long from = start; from < END; from = ends.getLast()) {
            ends.add(store.getView().findStepEnd(from, END, maxRowCount));
            assertThat(ends.getLast()).isGreaterThan(from);
            int stepRowCount =
                    ViewReads.readRows(store.getView(), from, ends.getLast()).rowCount();
            assertThat(stepRowCount).isLessThanOrEqualTo(maxRowCount * 11 / 10);
            rowCount += stepRowCount;
        }
        assertThat(rowCount)
                .isEqualTo(ViewReads.readRows(store.getView(), start, END).rowCount());
        return ends;
    }

    private long getNow() {
        return process.getEnvironment().clock().monotonicNanos();
    }

    private static EncodedEntry createSegment(long from, long to, long... times) {
        Batch rows = new Batch(times.length, times, new Column[] {new Column.Longs(times, null)});
        return SegmentRows.encode(LogEntry.Segment.describe(StreamSet.fromIndexes(0), from, to, rows), rows)
                .encoded();
    }

    private static long[] listTimes(Batch rows) {
        return Arrays.stream(rows.times(), 0, rows.rowCount()).sorted().toArray();
    }

    private final class RecordingObserver implements PartitionView.Observer {
        @Override
        public void onArrival(PartitionView.LiveArrival arrival) {
            long from = arrival.span().from();
            long to = arrival.span().to();
            events.add("live " + from + "-" + to);
        }

        @Override
        public void onCommit() {}

        @Override
        public void onDiscard() {
            events.add("reset");
        }
    }
}
