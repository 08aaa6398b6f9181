package org.australis.simulation.overload;

import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.australis.simulation.invariant.ViolationError;
import org.jspecify.annotations.Nullable;

/**
 * The figures of one overload.
 *
 * @param utilization of the busiest host before the trigger
 * @param invariantViolation null unless an invariant is violated by more than lateness
 */
public record OverloadResult(
        double utilization,
        List<Budget.Measurement> measurements,
        @Nullable ViolationError invariantViolation) {
    /** Returns each exceeded {@link Budget}, and the severity of {@code invariantViolation}. */
    public List<Enum<?>> listFailedChecks() {
        return Stream.<Enum<?>>concat(
                        listViolations().stream().map(Budget.Measurement::budget),
                        invariantViolation == null
                                ? Stream.empty()
                                : Stream.of(ViolationError.findSeverity(invariantViolation)))
                .toList();
    }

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
