package org.australis.simulation.overload;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.australis.dataflow.step.WorkMeter;
import org.australis.simulation.workload.InputData;
import org.australis.simulation.workload.Row;
import org.australis.testkit.SimulatedWorld;

/** Counts how often each replica of a scan or fragment computes output for the middle of each tick. */
final class ComputationCounter {
    private record Replica(String node, String program) {}

    private record Computation(WorkMeter.Purpose purpose, int fromTick, int toTick, long eventTime) {}

    private static final class History {
        private final List<Computation> computations = new ArrayList<>();
        private int[] countsByTick = new int[0];
    }

    private final Map<Replica, History> histories = new HashMap<>();
    private int maxCount;
    private String maxDescription = "";

    /** Output beyond {@code eventTime} is not counted, since the last span of a query has no end. */
    void recordStep(String node, WorkMeter.Step step, long eventTime) {
        int fromTick = findFirstTick(step.outputFrom(), eventTime);
        int toTick = findFirstTick(step.outputTo(), eventTime);
        History history = histories.computeIfAbsent(new Replica(node, step.program()), _ -> new History());
        history.computations.add(new Computation(step.purpose(), fromTick, toTick, eventTime));
        if (history.countsByTick.length < toTick) {
            history.countsByTick = Arrays.copyOf(history.countsByTick, 2 * toTick);
        }
        for (int tick = fromTick; tick < toTick; tick++) {
            if (++history.countsByTick[tick] > maxCount) {
                maxCount++;
                maxDescription = step.program() + " on " + node + " for " + Row.formatTime(InputData.getTickStart(tick))
                        + ": " + describeComputations(history, tick);
            }
        }
    }

    /** A restarted node is a new replica. */
    void forgetReplicas() {
        histories.clear();
    }

    int getMaxCount() {
        return maxCount;
    }

    /** Names the replica and the event time that first reached {@link #getMaxCount}, and when and why it was computed. */
    String describeMaximum() {
        return maxDescription;
    }

    private static String describeComputations(History history, int tick) {
        return history.computations.stream()
                .filter(computation -> computation.fromTick() <= tick && tick < computation.toTick())
                .map(computation -> String.format(
                        Locale.ROOT,
                        "%s at %.2f",
                        computation.purpose().name().toLowerCase(Locale.ROOT),
                        (computation.eventTime() - SimulatedWorld.WALL_CLOCK_ORIGIN) / 1e9))
                .collect(Collectors.joining(", "));
    }

    /** Returns the first tick whose middle is at or after {@code time}. */
    private static int findFirstTick(long time, long eventTime) {
        return InputData.getTick(Math.clamp(time, InputData.getTickStart(0), eventTime) + InputData.TICK_NANOS / 2 - 1);
    }
}
