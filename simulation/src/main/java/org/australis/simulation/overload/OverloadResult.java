package org.australis.simulation.overload;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;

/**
 * The figures of one overload. The ratios compare the work per input row, from the start of the trigger to the recovery
 * or the timeout, with that before the trigger.
 *
 * @param utilization of the busiest host before the trigger
 * @param wasHealthy whether all output was stable and current throughout the measurement before the trigger
 * @param recoveryNanos from the end of the trigger until all output is stable and current, or empty after a timeout
 */
public record OverloadResult(
        double utilization,
        boolean wasHealthy,
        OptionalLong recoveryNanos,
        long boundNanos,
        double cpuRatio,
        double wanRatio) {
    public static final double MAX_RATIO = 1.3;

    /** Returns the names of the budgets that the run has missed. */
    public List<String> listMissedBudgets() {
        List<String> names = new ArrayList<>();
        if (!wasHealthy) {
            names.add("stable before the trigger");
        }
        if (recoveryNanos.orElse(Long.MAX_VALUE) > boundNanos) {
            names.add("recovery time");
        }
        if (cpuRatio > MAX_RATIO) {
            names.add("CPU");
        }
        if (wanRatio > MAX_RATIO) {
            names.add("WAN");
        }
        return names;
    }

    @Override
    public String toString() {
        return String.format(
                Locale.ROOT,
                "utilization %.0f%%, %s (bound %.1f s), CPU x%.2f, WAN x%.2f",
                100 * utilization,
                recoveryNanos.isPresent()
                        ? String.format(Locale.ROOT, "recovery in %.1f s", recoveryNanos.getAsLong() / 1e9)
                        : "no recovery",
                boundNanos / 1e9,
                cpuRatio,
                wanRatio);
    }
}
