package org.australis.simulation.overload;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.australis.protocol.admin.WorkMeter;
import org.australis.simulation.workload.InputData;
import org.australis.simulation.workload.Row;

/** Counts how often each replica of a scan or fragment computes output for the middle of each tick. */
final class ComputationCounter {
    private static final int PURPOSE_COUNT = WorkMeter.Purpose.values().length;

    private record Replica(String node, String program) {}

    /** The index is the tick times the number of purposes, plus the purpose's ordinal. */
    private final Map<Replica, int[]> countsByReplica = new HashMap<>();

    private int maxCount;
    private String maxDescription = "";

    /** Output beyond {@code eventTime} is not counted, since the last span of a query has no end. */
    void recordStep(String node, WorkMeter.Step step, long eventTime) {
        int fromTick = findFirstTick(step.outputFrom(), eventTime);
        int toTick = findFirstTick(step.outputTo(), eventTime);
        int[] counts = countsByReplica.compute(
                new Replica(node, step.program()),
                (_, previous) -> previous == null
                        ? new int[toTick * PURPOSE_COUNT]
                        : previous.length < toTick * PURPOSE_COUNT
                                ? Arrays.copyOf(previous, 2 * toTick * PURPOSE_COUNT)
                                : previous);
        for (int tick = fromTick; tick < toTick; tick++) {
            int offset = tick * PURPOSE_COUNT;
            counts[offset + step.purpose().ordinal()]++;
            int count = 0;
            for (int index = offset; index < offset + PURPOSE_COUNT; index++) {
                count += counts[index];
            }
            if (count > maxCount) {
                maxCount = count;
                maxDescription = step.program() + " on " + node + " at " + Row.formatTime(InputData.getTickStart(tick))
                        + ": " + describePurposes(counts, offset);
            }
        }
    }

    /** A restarted node is a new replica. */
    void forgetReplicas() {
        countsByReplica.clear();
    }

    int getMaxCount() {
        return maxCount;
    }

    /** Names the replica and the time that first reached {@link #getMaxCount}. */
    String describeMaximum() {
        return maxDescription;
    }

    private static String describePurposes(int[] counts, int offset) {
        return Stream.of(WorkMeter.Purpose.values())
                .filter(purpose -> counts[offset + purpose.ordinal()] > 0)
                .map(purpose -> purpose.name().toLowerCase(Locale.ROOT) + " x" + counts[offset + purpose.ordinal()])
                .collect(Collectors.joining(", "));
    }

    /** Returns the first tick whose middle is at or after {@code time}. */
    private static int findFirstTick(long time, long eventTime) {
        return InputData.getTick(Math.clamp(time, InputData.getTickStart(0), eventTime) + InputData.TICK_NANOS / 2 - 1);
    }
}
