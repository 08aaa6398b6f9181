package org.australis.dataflow.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.dataflow.input.InputCluster.createSegment;
import static org.australis.dataflow.input.InputCluster.createSet;

import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.australis.core.io.Capacities;
import org.australis.core.selection.Selection;
import org.australis.dataflow.input.InputCluster.Row;
import org.australis.ingest.log.EncodedEntry;
import org.australis.ingest.log.StreamSet;
import org.junit.jupiter.api.Test;

/** The WAN bytes and the delay of live input. Members a and b are in the home region, and c is the remote member. */
class LiveInputCostTest {
    private static final StreamSet STREAMS = createSet(0);
    private static final long SEGMENT_NANOS = 50 * MILLISECOND;
    private static final int ROWS_PER_SEGMENT = 500;

    private final Random random = new Random(1);
    private InputCluster cluster;
    private ScanReader reader;
    private long boundary;

    @Test
    void commitOfAMultipleOfTheHeartbeatIntervalWaitsForNoTick() {
        startReader("home", false);

        for (int round = 0; round < 10; round++) {
            commitSegments(cluster.members, 1);
            cluster.world.runFor(7 * MILLISECOND);
            commitSegment(cluster.members);
            cluster.world.runFor(3 * MILLISECOND);
            assertThat(reader.getStableFrontier()).isEqualTo(boundary);
            cluster.world.runFor(SEGMENT_NANOS);
        }
    }

    @Test
    void commitsOfBacklogAreSentOncePerHeartbeatInterval() {
        startReader("home", false);
        Set<Long> frontiers = new HashSet<>();

        for (int index = 0; index < 200; index++) {
            cluster.members.getFirst().commitEntry(createSegment(STREAMS, boundary, boundary + SECOND, List.of()));
            boundary += SECOND;
            cluster.world.runFor(10 * MILLISECOND);
            frontiers.add(reader.getStableFrontier());
        }

        assertThat(frontiers).hasSizeBetween(19, 22);
    }

    @Test
    void readerBesideTheRemoteMemberGetsNoRowsOverTheWan() {
        startReader("remote", false);

        assertThat(measureWanBytesPerRow()).isLessThan(1);
        assertThat(cluster.service.getStatistics().fetchedBytes()).isZero();
    }

    @Test
    void readerLeavesARemoteMemberThatFallsBehindAndReturnsAfterwards() {
        startReader("remote", false);
        InputCluster.Member remote = cluster.members.getLast();

        cluster.areSourcesResponsive = false;
        cluster.world.runFor(2 * SECOND);
        cluster.areSourcesResponsive = true;
        long outageStart = boundary;
        commitSegments(cluster.members.subList(0, 2), 8);
        assertThat(reader.findCoverage(outageStart, boundary).buffered()).isEqualTo(STREAMS);

        remote.commitEntry(createSegment(STREAMS, outageStart, boundary, List.of()));
        commitSegments(cluster.members, 100);
        assertThat(measureWanBytesPerRow()).isLessThan(1);
    }

    @Test
    void urgentReaderInTheHomeRegionNeedsTheRemoteMemberOnlyWithoutTwoOthers() {
        startReader("home", true);
        assertThat(measureWanBytesPerRow()).isLessThan(1);

        cluster.world.getProcess("b").pause();
        cluster.world.runFor(SECOND);
        cluster.world.getProcess("a").pause();
        commitSegments(List.of(cluster.members.getLast()), 3);

        assertThat(reader.findCoverage(boundary - 3 * SEGMENT_NANOS, boundary).buffered())
                .isEqualTo(STREAMS);
    }

    private void startReader(String readerRegion, boolean isUrgent) {
        cluster = new InputCluster(1, Capacities.DEFAULT, List.of("home"), true, node -> switch (node) {
            case "reader" -> readerRegion;
            case "c" -> "remote";
            default -> "home";
        });
        cluster.world.getNetwork().setDefaultRoundTrips(MILLISECOND, 20 * MILLISECOND);
        reader = cluster.openReader(Selection.selectAll(InputCluster.SCHEMA), isUrgent);
        commitSegments(cluster.members, 100);
    }

    private double measureWanBytesPerRow() {
        int segmentCount = 40;
        long startByteCount = cluster.world.getNetwork().getWanByteCount();
        commitSegments(cluster.members, segmentCount);
        assertThat(reader.getStableFrontier()).isGreaterThanOrEqualTo(boundary - 2 * SEGMENT_NANOS);
        return (double) (cluster.world.getNetwork().getWanByteCount() - startByteCount)
                / (segmentCount * ROWS_PER_SEGMENT);
    }

    private void commitSegments(List<InputCluster.Member> members, int segmentCount) {
        for (int index = 0; index < segmentCount; index++) {
            commitSegment(members);
            cluster.world.runFor(SEGMENT_NANOS);
        }
    }

    private void commitSegment(List<InputCluster.Member> members) {
        List<Row> rows = LongStream.range(boundary, boundary + ROWS_PER_SEGMENT)
                .mapToObj(time -> new Row(time, 0, random.nextLong()))
                .toList();
        EncodedEntry segment = createSegment(STREAMS, boundary, boundary + SEGMENT_NANOS, rows);
        members.forEach(member -> member.commitLiveSegment(segment));
        boundary += SEGMENT_NANOS;
    }
}
