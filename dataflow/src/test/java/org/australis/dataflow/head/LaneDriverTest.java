package org.australis.dataflow.head;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.ChunkedBytes;
import org.australis.dataflow.feed.AbsentSpan;
import org.australis.dataflow.feed.OriginTimeline;
import org.australis.dataflow.feed.Segment;
import org.australis.dataflow.replay.ReplaySlice;
import org.australis.dataflow.step.WaitReason;
import org.australis.protocol.feed.MissingInput;
import org.junit.jupiter.api.Test;

class LaneDriverTest {
    private final HeadFixture head = new HeadFixture(0);

    @Test
    void inputThatCommitsBeforeItsDeadlineIsNeverTentative() {
        head.sendLiveRows(SECOND, 0, 1);
        head.commitRows();

        assertThat(head.listStableCounts()).containsExactly(20L);
        assertThat(head.listTentativeCounts()).isEmpty();
    }

    @Test
    void stableLaneWaitsForTheCommitOnceAllOfItsInputIsOverdue() {
        head.sendLiveRows(5 * SECOND, 0, 1);

        assertThat(head.getWaitNanos(true, WaitReason.INPUT)).isEqualTo(HeadFixture.DEADLINE_NANOS);
        assertThat(head.getWaitNanos(true, WaitReason.COMMIT)).isBetween(28 * HeadFixture.TICK, 3 * SECOND);
    }

    @Test
    void lanesWaitForInputWhileAStreamIsAbsent() {
        head.sendLiveRows(5 * SECOND, 0);

        assertThat(head.getWaitNanos(true, WaitReason.INPUT)).isBetween(48 * HeadFixture.TICK, 5 * SECOND);
        assertThat(head.getWaitNanos(true, WaitReason.COMMIT)).isZero();
        assertThat(head.getWaitNanos(false, WaitReason.INPUT)).isGreaterThan(2 * SECOND);
    }

    @Test
    void scanReadsItsLookbackAgainAfterACheckpoint() {
        HeadFixture restarted = new HeadFixture(SECOND / 2);

        restarted.sendLiveRows(SECOND, 0, 1);
        restarted.commitRows();

        assertThat(restarted.listStableCounts()).containsExactly(20L);
    }

    @Test
    void scanKeepsItsOpenWindowWhenALaterStateIsInstalled() {
        head.sendLiveRows(SECOND / 2, 0, 1);
        head.commitRows();

        head.installEmptyState(6 * HeadFixture.TICK);
        head.sendLiveRows(SECOND, 0, 1);
        head.commitRows();

        assertThat(head.listStableCounts()).containsExactly(20L);
        assertThat(head.countProcessedRows()).isEqualTo(20);
    }

    @Test
    void laneThatStopsWithinAJobNeedsNoInputBeforeThatOfItsCheckpoint() {
        LaneStates states = new HeadFixture(10 * SECOND, SECOND).getDriver().getStates();
        long inputStart = states.getStableState().getOperators().findInputStart();
        long to = 10 * SECOND + HeadFixture.TICK;
        ReplaySlice slice = new ReplaySlice(10 * SECOND, to, List.of(List.of()), 0, 0, ChunkedBytes.EMPTY);

        states.finishSlice(new SliceInput(slice, List.of(), slice.from(), to), to, 0);

        assertThat(states.getStableState().getOutputFrontier()).isEqualTo(to);
        assertThat(states.getLanes().getStableLane().getCursor()).isEqualTo(inputStart);
    }

    @Test
    void completeOutputIsConfirmedWithoutASecondComputation() {
        head.sendLiveRows(6 * SECOND, 0, 1);
        assertThat(head.getNewestLabel().missing())
                .extracting(MissingInput::cause)
                .containsExactly(MissingInput.Cause.UNCOMMITTED);
        head.commitRows();

        assertThat(head.listStableCounts()).hasSize(6).containsOnly(20L);
        assertThat(head.countProcessedRows()).isEqualTo(120);
        assertThat(head.countLanes()).isOne();
    }

    @Test
    void laneAtConfirmableOutputWarmsUpForACheckpointAlthoughAJobCoversThatOutput() {
        HeadFixture replaying = new HeadFixture(0, SECOND / 2);
        LaneDriver driver = replaying.getDriver();
        replaying.sendLiveRows(10 * SECOND, 0, 1);
        replaying.getReader().commitRows(8 * SECOND);
        replaying.sendLiveRows(10 * SECOND + 2 * HeadFixture.TICK, 0, 1);
        assertThat(driver.getStates().getStableState().isUsable()).isFalse();
        driver.setReplay(new BacklogSource() {
            @Override
            public long getReplayFrontier() {
                return Timestamps.BEGINNING;
            }

            @Override
            public boolean isStandby() {
                return false;
            }

            @Override
            public boolean updateReader() {
                return true;
            }

            @Override
            public long findStepStart() {
                return driver.getStates().getStableState().getOutputFrontier();
            }

            @Override
            public CompletableFuture<StepInput> readSlice(long limit) {
                return new CompletableFuture<>();
            }
        });
        CompletableFuture<Void> checkpoint = new CompletableFuture<>();
        replaying.getReader().commitRows(10 * SECOND + 2 * HeadFixture.TICK);
        driver.runWithStableState(() -> checkpoint.complete(null));
        replaying.commitRows();

        assertThat(checkpoint).isDone();
        assertThat(replaying.listStableCounts()).hasSize(10).containsOnly(20L);
    }

    @Test
    void outputOverRowsOfAClosedSessionIsComputedAgain() {
        head.sendLiveRows(3 * SECOND + SECOND / 2, 0, 1);
        head.getReader().replaceSession();
        // The new primary commits a further row, in a window that ends in the new session.
        head.getReader().receiveSegment(0, new Span(3 * SECOND + 1, 3 * SECOND + 2), 1, OriginTimeline.NO_ORIGIN);
        head.sendLiveRows(6 * SECOND, 0, 1);
        assertThat(head.listTentativeCounts()).hasSize(6).containsOnly(20L);
        head.commitRows();

        assertThat(head.listStableCounts()).containsExactly(20L, 20L, 20L, 21L, 20L, 20L);
    }

    @Test
    void stepThatRunsWhileAStreamIsAddedIsComputedAgain() {
        long start = 4 * SECOND - HeadFixture.TICK;
        head.sendLiveRows(start, 0, 1);
        head.getReader().runDuringNextStep(() -> head.addStream("c", start));
        head.sendLiveRows(4 * SECOND, 0, 1);
        assertThat(head.listTentativeCounts()).hasSize(4).containsOnly(20L);

        head.getReader().receiveSegment(2, new Span(start, 4 * SECOND), 3, OriginTimeline.NO_ORIGIN);
        head.commitRows();

        assertThat(head.listStableCounts()).containsExactly(20L, 20L, 20L, 23L);
    }

    @Test
    void replacedVersionHasNoTentativeOutputBeyondItsEnd() {
        head.sendLiveRows(3 * SECOND, 0);
        head.replaceQuery(5 * SECOND);

        head.sendLiveRows(60 * SECOND, 0);

        assertThat(head.listTentativeSegments().getLast().to()).isEqualTo(5 * SECOND);
        assertThat(head.countLanes()).isEqualTo(2);
    }

    @Test
    void labelOfAQueryWithoutLookbackIsConstantDuringAnOutage() {
        HeadFixture filter = new HeadFixture(0, 0, 0);

        filter.sendLiveRows(30 * SECOND, 0);

        assertThat(filter.listTentativeSegments())
                .hasSizeGreaterThan(100)
                .extracting(Segment::getLabel)
                .containsOnly(filter.getNewestLabel());
    }

    @Test
    void labelsOfARepeatedlyAbsentSiteShareTheirEqualSpans() {
        HeadFixture longLookback = new HeadFixture(0, 600 * SECOND);
        for (int second = 0; second < 100; second += 10) {
            longLookback.sendLiveRows((second + 5) * SECOND, 0);
            longLookback.sendLiveRows((second + 10) * SECOND, 0, 1);
        }

        Set<AbsentSpan> instances = Collections.newSetFromMap(new IdentityHashMap<>());
        longLookback
                .listTentativeSegments()
                .forEach(segment -> instances.addAll(segment.getLabel().absentSpans()));

        assertThat(longLookback.getNewestLabel().absentSpans()).hasSize(10);
        assertThat(instances).hasSizeLessThanOrEqualTo(2 * Set.copyOf(instances).size());
    }

    @Test
    void labelHasTheExactSpanOfAnAbsentSite() {
        head.sendLiveRows(SECOND, 0, 1);
        head.commitRows();
        head.sendLiveRows(5 * SECOND, 0);

        assertThat(head.listTentativeCounts()).containsExactly(10L, 10L, 10L, 10L);
        assertThat(head.getNewestLabel().missing())
                .containsExactly(new MissingInput(
                        MissingInput.Cause.ABSENT, "events", "region", List.of("b"), "", SECOND, true));
        assertThat(head.getNewestLabel().absentSpans())
                .containsExactly(new AbsentSpan(0, IntList.of(1, 2), SECOND, Timestamps.END, SECOND));
    }

    @Test
    void labelOmitsInputThatTheCheckpointIncludes() {
        HeadFixture restarted = new HeadFixture(SECOND);

        restarted.sendLiveRows(4 * SECOND, 0);

        // The scan's next result time is 2 s - 1 ns, and the fixture's plan states a lookback of 1 s.
        assertThat(restarted.getNewestLabel().missing())
                .extracting(MissingInput::since)
                .containsExactly(SECOND - 1);
    }

    @Test
    void siteThatReturnsAfterALongOutageIsReadBeforeItsBacklog() {
        head.sendLiveRows(30 * SECOND, 0);
        head.sendLiveRows(35 * SECOND, 0, 1);
        assertThat(head.listTentativeCounts())
                .endsWith(20L)
                .filteredOn(count -> count == 20)
                .hasSizeGreaterThanOrEqualTo(5);

        head.getReader().receiveSegment(1, new Span(0, 30 * SECOND), 3, OriginTimeline.NO_ORIGIN);
        head.commitRows();

        assertThat(head.listStableCounts()).hasSize(35).startsWith(13L, 10L).endsWith(10L, 20L, 20L, 20L, 20L, 20L);
        assertThat(head.countLanes()).isOne();
    }
}
