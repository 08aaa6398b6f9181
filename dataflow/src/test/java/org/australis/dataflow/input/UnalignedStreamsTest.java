package org.australis.dataflow.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.io.Capacities;
import org.australis.dataflow.input.InputCluster.Row;
import org.australis.dataflow.input.wire.InputMessage;
import org.australis.dataflow.input.wire.StreamGroup;
import org.junit.jupiter.api.Test;

/** Each stream ends its segments at its own phase of the second, so no two share a span or a frontier. */
class UnalignedStreamsTest {
    private static final int STREAM_COUNT = 3000;
    private static final int ROUND_COUNT = 5;

    /** About six times the need. A pass over all streams for each segment exceeds it. */
    private static final long MAX_CPU_NANOS = 30 * SECOND;

    private final InputCluster cluster =
            new InputCluster(1, Capacities.DEFAULT, Collections.nCopies(STREAM_COUNT, "home"), true);

    /** A member reports its progress ten times a second. */
    @Test
    void progressOfTensOfThousandsOfStreamsTakesLinearMemory() {
        int streamCount = 20_000;
        List<TableEntry.Stream> streams = IntStream.range(0, streamCount)
                .mapToObj(index -> InputCluster.createStream(index, 0, 0))
                .toList();
        InputSession session =
                new InputSession(new TableStreams(new TableEntry(cluster.table.definition(), 0, streams)));
        session.applyMembership(new InputMessage.Membership(streams, List.of(), List.of()));

        session.applyProgress(new InputMessage.Progress(IntStream.range(0, streamCount)
                .mapToObj(index -> new StreamGroup(
                        InputCluster.createSet(index), index, index, StreamGroup.Activity.RESPONSIVE, List.of()))
                .toList()));

        long byteCount = session.getGroups().stream()
                .mapToLong(group -> group.streams().size() / Byte.SIZE)
                .sum();
        assertThat(byteCount).isLessThan(256L * streamCount);
    }

    @Test
    void readerOfThousandsOfStreamsKeepsUp() {
        ScanReader reader = cluster.openReader();
        cluster.world.runFor(SECOND);
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        long startCpuNanos = threads.getCurrentThreadCpuTime();
        int rowCount = 0;

        for (int round = 0; round < ROUND_COUNT; round++) {
            for (int stream = 0; stream < STREAM_COUNT; stream++) {
                long from = round * SECOND + stream * (SECOND / STREAM_COUNT);
                cluster.members
                        .getFirst()
                        .commitLiveSegment(InputCluster.createSegment(
                                InputCluster.createSet(stream),
                                round == 0 ? 0 : from,
                                from + SECOND,
                                List.of(new Row(from, stream, 0))));
                cluster.world.runFor(SECOND / STREAM_COUNT);
                if (stream % 50 == 0) {
                    assertThat(reader.findCoverage(from + SECOND, from + 2 * SECOND)
                                    .buffered()
                                    .cardinality())
                            .isZero();
                }
            }
            cluster.world.runFor(SECOND / 4);
            rowCount += cluster.readRows(reader, round * SECOND, (round + 1) * SECOND, true)
                    .size();
            reader.releaseRowsBefore((round + 1) * SECOND);
        }

        assertThat(rowCount).isEqualTo(ROUND_COUNT * STREAM_COUNT);
        assertThat(threads.getCurrentThreadCpuTime() - startCpuNanos).isLessThan(MAX_CPU_NANOS);
    }
}
