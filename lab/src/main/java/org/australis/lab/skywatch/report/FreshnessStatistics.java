package org.australis.lab.skywatch.report;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;
import org.australis.lab.skywatch.check.TentativeAccuracy;
import org.australis.lab.skywatch.check.Violation;
import org.australis.lab.skywatch.reference.SkyWatchInput;

/** The latencies, violations and tentative accuracy of subscriptions of a run. Histograms are in microseconds. */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
public final class FreshnessStatistics {
    final LatencyTimeline timeline;
    final ViolationLog violations;
    final HistogramSeries alertLatencies = new HistogramSeries(new TreeMap<>());
    final HistogramSeries scatteredAlertLatencies = new HistogramSeries(new TreeMap<>());
    /** The measured late and missing rows, by the ordinal of the {@link FaultPhase} in which they were due. */
    final long[] violationCountsByPhase = new long[FaultPhase.values().length];

    final long[] maxLatencyNanosByPhase = new long[FaultPhase.values().length];
    final Histogram healthyStableLatency = new Histogram(3);
    final Histogram scatteredHealthyStableLatency = new Histogram(3);
    TentativeAccuracy accuracy = TentativeAccuracy.EMPTY;
    long requiredRowCount;
    long unmeasuredViolationCount;
    /** The measured late and missing rows that were due while the fault overloaded their query. */
    long overloadViolationCount;

    /** The measured inexact rows that were due while the fault overloaded their query. Their exact values were late. */
    long overloadInexactCount;
    /** The other measured inexact rows whose values are equal over every admissible input. */
    long wrongValueCount;

    @JsonCreator
    private FreshnessStatistics(
            @JsonProperty("timeline") LatencyTimeline timeline, @JsonProperty("violations") ViolationLog violations) {
        this.timeline = timeline;
        this.violations = violations;
    }

    static FreshnessStatistics createEmpty(SkyWatchInput input) {
        return new FreshnessStatistics(
                LatencyTimeline.createEmpty(input.getStartTime(), input.getEndTime()),
                new ViolationLog(input.getStartTime()));
    }

    /** Adds the statistics of other subscriptions of the same run. */
    void add(FreshnessStatistics other) {
        timeline.add(other.timeline);
        violations.add(other.violations);
        alertLatencies.add(other.alertLatencies);
        scatteredAlertLatencies.add(other.scatteredAlertLatencies);
        healthyStableLatency.add(other.healthyStableLatency);
        scatteredHealthyStableLatency.add(other.scatteredHealthyStableLatency);
        accuracy = accuracy.add(other.accuracy);
        for (int index = 0; index < violationCountsByPhase.length; index++) {
            violationCountsByPhase[index] += other.violationCountsByPhase[index];
            maxLatencyNanosByPhase[index] =
                    Math.max(maxLatencyNanosByPhase[index], other.maxLatencyNanosByPhase[index]);
        }
        requiredRowCount += other.requiredRowCount;
        unmeasuredViolationCount += other.unmeasuredViolationCount;
        overloadViolationCount += other.overloadViolationCount;
        overloadInexactCount += other.overloadInexactCount;
        wrongValueCount += other.wrongValueCount;
    }

    long countFreshnessViolations() {
        return violations.countViolations(Violation.Kind.LATE)
                + violations.countViolations(Violation.Kind.MISSING)
                - unmeasuredViolationCount;
    }
}
