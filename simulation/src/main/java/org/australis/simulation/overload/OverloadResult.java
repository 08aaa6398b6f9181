package org.australis.simulation.overload;

import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/**
 * The figures of one overload.
 *
 * @param utilization of the busiest host before the trigger
 */
public record OverloadResult(double utilization, List<Budget.Measurement> measurements) {
    public List<Budget.Measurement> listViolations() {
        return measurements.stream().filter(Budget.Measurement::isExceeded).toList();
    }

    public Budget.Measurement getMeasurement(Budget budget) {
        return measurements.stream()
                .filter(measurement -> measurement.budget() == budget)
                .findFirst()
                .orElseThrow();
    }

    @Override
    public String toString() {
        return String.format(Locale.ROOT, "utilization %.0f%%, ", 100 * utilization)
                + measurements.stream().map(Budget.Measurement::toString).collect(Collectors.joining(", "));
    }
}
