package org.australis.simulation.invariant;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import org.australis.core.time.Timestamps;
import org.australis.simulation.history.ClusterSample;
import org.australis.simulation.history.History;
import org.australis.simulation.history.SourceHistory;
import org.australis.simulation.history.SubscriberHistory;
import org.australis.simulation.invariant.Violation.Severity;
import org.australis.simulation.workload.InputData;
import org.australis.simulation.workload.Row;

/**
 * Commits and stable output go on while the streams are open: after the last fault, and around one node whose fsyncs
 * hang. The checks of the finished run see neither, because the disk is released and the streams are closed by then.
 */
public final class Progress implements Invariant {
    /** How long after the last fault a standstill counts as permanent. A standby replica may wait 300 s for a slow redo. */
    public static final long TIMEOUT_NANOS = 360 * Timestamps.SECOND;

    private static final int TIMEOUT_TICKS = (int) (TIMEOUT_NANOS / InputData.TICK_NANOS);
    private static final int BOUND_TICKS = (int) (Correction.BOUND_NANOS / InputData.TICK_NANOS);

    @Override
    public void check(History history, Reporter reporter) {
        int lastTick = history.samples().lastKey();
        int firstTick = lastTick - TIMEOUT_TICKS;
        if (firstTick >= history.samples().firstKey()
                && history.samples().tailMap(firstTick).values().stream().allMatch(ClusterSample::faultFree)) {
            findStandstill(history, firstTick, lastTick)
                    .ifPresent(
                            standstill -> reporter.report(Severity.PERMANENT_STALL, "without a fault, " + standstill));
        }
        findLoneHang(history.samples())
                .ifPresent(tick -> findStandstill(history, tick - BOUND_TICKS, tick)
                        .ifPresent(standstill -> reporter.report(
                                Severity.PERMANENT_STALL,
                                "with no fault but the hung disk of "
                                        + history.samples()
                                                .floorEntry(tick)
                                                .getValue()
                                                .hungDisks() + ", " + standstill)));
    }

    /**
     * Returns the end of the last interval of {@link Correction#BOUND_NANOS} in which the only fault is one hung disk. A
     * node that has been down may need an answer from every peer, so it must have recovered before the disk hangs.
     */
    private static OptionalInt findLoneHang(NavigableMap<Integer, ClusterSample> samples) {
        OptionalInt endTick = OptionalInt.empty();
        Set<String> hungDisks = Set.of();
        boolean isRecovered = true;
        int uniformTickCount = 0;
        for (Map.Entry<Integer, ClusterSample> entry : samples.entrySet()) {
            ClusterSample sample = entry.getValue();
            uniformTickCount =
                    sample.hasOtherFault() || !sample.hungDisks().equals(hungDisks) ? 0 : uniformTickCount + 1;
            hungDisks = sample.hungDisks();
            isRecovered &=
                    sample.activeProcesses().containsAll(sample.componentIds().keySet());
            if (uniformTickCount >= BOUND_TICKS && hungDisks.isEmpty()) {
                isRecovered = true;
            } else if (uniformTickCount >= BOUND_TICKS && hungDisks.size() == 1 && isRecovered) {
                endTick = OptionalInt.of(entry.getKey());
            }
        }
        return endTick;
    }

    /** Describes a source whose {@code inputTick} is unacknowledged at {@code dueTick}, or a frontier that stood still between them. */
    private static Optional<String> findStandstill(History history, int inputTick, int dueTick) {
        long inputTime = InputData.getTickStart(inputTick);
        long dueTime = InputData.getTickStart(dueTick);
        for (int site = 0; site < history.sources().size(); site++) {
            SourceHistory source = history.sources().get(site);
            if (source.isAwaitingAcknowledgement(inputTick, dueTick)) {
                return Optional.of("the segment of site " + site + " at " + Row.formatTime(inputTime)
                        + " is not acknowledged at " + Row.formatTime(dueTime));
            }
        }
        for (SubscriberHistory subscriber : history.subscribers()) {
            ReceiptCursor cursor = new ReceiptCursor(subscriber);
            cursor.advanceTo(inputTime);
            long oldFrontier = cursor.getStableFrontier();
            cursor.advanceTo(dueTime);
            if (Math.max(subscriber.getStartTime(), subscriber.getQueryStart()) <= inputTime
                    && dueTime < subscriber.getDropTime()
                    && cursor.getStableFrontier() == oldFrontier
                    && oldFrontier < inputTime) {
                return Optional.of("the frontier of " + subscriber + " is " + Row.formatTime(cursor.getStableFrontier())
                        + " at " + Row.formatTime(dueTime) + " with " + cursor.getStatus());
            }
        }
        return Optional.empty();
    }
}
