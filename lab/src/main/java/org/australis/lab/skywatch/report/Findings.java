package org.australis.lab.skywatch.report;

import java.util.List;
import org.australis.lab.skywatch.reference.SkyWatchInput;

/**
 * The result of checking some subscriptions of a run. Its size does not depend on the number of their rows.
 *
 * @param measurementStart the due time from which latencies and violations count
 */
public record Findings(
        long measurementStart,
        List<String> gateFailures,
        List<SubscriptionFigures> subscriptions,
        FreshnessStatistics freshness) {
    /** Combines the findings on disjoint sets of subscriptions of one run. {@code parts} is not empty. */
    public static Findings merge(SkyWatchInput input, List<Findings> parts) {
        FreshnessStatistics freshness = FreshnessStatistics.createEmpty(input);
        parts.forEach(part -> freshness.add(part.freshness));
        return new Findings(
                parts.getFirst().measurementStart,
                parts.stream().flatMap(part -> part.gateFailures.stream()).toList(),
                parts.stream().flatMap(part -> part.subscriptions.stream()).toList(),
                freshness);
    }
}
