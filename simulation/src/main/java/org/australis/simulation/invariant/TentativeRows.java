package org.australis.simulation.invariant;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.time.Timestamps;
import org.australis.protocol.feed.MissingInput;
import org.australis.simulation.history.History;
import org.australis.simulation.history.SubscriberHistory;
import org.australis.simulation.history.SubscriberHistory.Receipt;
import org.australis.simulation.invariant.Violation.Severity;
import org.australis.simulation.workload.InputData;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Row;

/**
 * Each tentative row is true for a subset of the input, and a version lacks no row that is independent of the input that it names as
 * absent.
 */
final class TentativeRows implements Invariant {
    /** {@code stableFrontier} is the subscriber's at the first delivery of the span, since a later event can repeat that version. */
    private record Version(Receipt receipt, long stableFrontier, List<MissingInput> absentInput, List<Row> rows) {}

    private record TableSite(String table, int site) {}

    @Override
    public void check(History history, Reporter reporter) {
        for (SubscriberHistory subscriber : history.subscribers()) {
            List<Version> versions = listVersions(subscriber);
            SubsetOracle oracle =
                    new SubsetOracle(history.reference(), subscriber.getQuery().template(), subscriber.getQueryStart());
            versions.stream()
                    .filter(version -> !(version.absentInput().isEmpty()
                            ? oracle.containsOnlyExpectedRows(version.rows())
                            : oracle.canBeResultOfSubset(version.rows())))
                    .findFirst()
                    .ifPresent(version -> reporter.report(
                            Severity.SAFETY,
                            subscriber + ": " + version.receipt() + " is not the result of any subset of the input: "
                                    + version.rows()));
            findOmittedRow(history, subscriber, versions)
                    .ifPresent(violation -> reporter.report(Severity.WRONG_STATUS, subscriber + ": " + violation));
        }
    }

    private static List<Version> listVersions(SubscriberHistory subscriber) {
        List<Version> versions = new ArrayList<>();
        NavigableMap<Long, Long> stableFrontiersByOutputEnd = new TreeMap<>();
        long stableFrontier = Timestamps.BEGINNING;
        for (Receipt receipt : subscriber.getReceipts()) {
            if (receipt.event() instanceof QueryEvent.Stable event) {
                stableFrontier = event.to();
            } else if (receipt.event() instanceof QueryEvent.Tentative event) {
                if (stableFrontiersByOutputEnd.ceilingKey(event.to()) == null) {
                    stableFrontiersByOutputEnd.put(event.to(), stableFrontier);
                }
                List<List<Row>> rowsByVersion = receipt.listRowsByVersion();
                for (int index = 0; index < rowsByVersion.size(); index++) {
                    List<MissingInput> absentInput = event.versions().get(index).missing().stream()
                            .filter(entry -> entry.cause() == MissingInput.Cause.ABSENT)
                            .toList();
                    versions.add(new Version(
                            receipt,
                            stableFrontiersByOutputEnd.higherEntry(event.from()).getValue(),
                            absentInput,
                            rowsByVersion.get(index)));
                }
            }
        }
        return versions;
    }

    private static Optional<String> findOmittedRow(
            History history, SubscriberHistory subscriber, List<Version> versions) {
        Map<Set<TableSite>, NavigableMap<Long, List<Row>>> requiredRowsByAbsentSites = new HashMap<>();
        boolean isConvex = subscriber.getQuery().template().getShape() != QueryTemplate.Shape.GENERAL;
        for (Version version : versions) {
            // An absent fragment can hide any site.
            if (version.absentInput().stream()
                            .allMatch(entry -> isConvex && entry.fragment().isEmpty())
                    && version.receipt().event() instanceof QueryEvent.Tentative event) {
                Set<Row> rows = new HashSet<>(version.rows());
                Optional<Row> omittedRow = requiredRowsByAbsentSites
                        .computeIfAbsent(
                                findAbsentSites(history, version),
                                sites -> computeRequiredRows(history, subscriber, sites))
                        .subMap(event.from(), event.to())
                        .values()
                        .stream()
                        .flatMap(List::stream)
                        .filter(row -> !rows.contains(row))
                        .findFirst();
                if (omittedRow.isPresent()) {
                    return Optional.of(version.receipt() + " omits row " + omittedRow.get() + ", but names only "
                            + version.absentInput() + " as absent");
                }
            }
        }
        return Optional.empty();
    }

    /**
     * An incomplete version also lacks each added site whose start the stable output has not passed. A replica on the other side of a split
     * cannot know that site's name.
     */
    private static Set<TableSite> findAbsentSites(History history, Version version) {
        Set<TableSite> sites = new HashSet<>();
        for (int site = 0; site < history.topology().getSiteCount(); site++) {
            int firstTick = history.sources().get(site).getFirstTick();
            boolean mayBeUnknown = firstTick > history.samples().firstKey()
                    && InputData.getTickStart(firstTick) >= version.stableFrontier();
            for (MissingInput entry : version.absentInput()) {
                if (mayBeUnknown || entry.sites().contains(String.valueOf(site))) {
                    sites.add(new TableSite(entry.table(), site));
                }
            }
        }
        return sites;
    }

    /** Returns the rows, by result time, that are in the result both with and without {@code absentSites}. */
    private static NavigableMap<Long, List<Row>> computeRequiredRows(
            History history, SubscriberHistory subscriber, Set<TableSite> absentSites) {
        Set<Row> expectedRows = new HashSet<>(history.computeExpectedRows(subscriber));
        return history
                .reference()
                .computeResultOverSites(
                        subscriber.getQuery().template(),
                        subscriber.getQueryStart(),
                        (table, site) -> !absentSites.contains(new TableSite(table, site)))
                .stream()
                .filter(expectedRows::contains)
                .collect(Collectors.groupingBy(Row::time, TreeMap::new, Collectors.toList()));
    }
}
