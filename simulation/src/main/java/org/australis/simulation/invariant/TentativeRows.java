package org.australis.simulation.invariant;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.australis.protocol.feed.MissingInput;
import org.australis.simulation.history.History;
import org.australis.simulation.history.SubscriberHistory;
import org.australis.simulation.invariant.Violation.Severity;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Row;

/**
 * Each tentative row is true for a subset of the input, and a version lacks no row that is independent of the input that it names as
 * absent.
 */
final class TentativeRows implements Invariant {
    private record TableSite(String table, int site) {}

    @Override
    public void check(History history, Reporter reporter) {
        for (SubscriberHistory subscriber : history.subscribers()) {
            List<TentativeVersion> versions = TentativeVersion.listVersions(subscriber);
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

    private static Optional<String> findOmittedRow(
            History history, SubscriberHistory subscriber, List<TentativeVersion> versions) {
        Map<Set<TableSite>, NavigableMap<Long, List<Row>>> requiredRowsByAbsentSites = new HashMap<>();
        AbsentFragments fragments = new AbsentFragments(history, subscriber);
        boolean isConvex = subscriber.getQuery().template().getShape() != QueryTemplate.Shape.GENERAL;
        for (TentativeVersion version : versions) {
            Set<TableSite> absentSites = findAbsentSites(history, subscriber, version, fragments);
            if (isConvex || absentSites.isEmpty()) {
                Set<Row> rows = new HashSet<>(version.rows());
                Optional<Row> omittedRow = requiredRowsByAbsentSites
                        .computeIfAbsent(absentSites, sites -> computeRequiredRows(history, subscriber, sites))
                        .subMap(version.span().from(), version.span().to())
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

    private static Set<TableSite> findAbsentSites(
            History history, SubscriberHistory subscriber, TentativeVersion version, AbsentFragments fragments) {
        Set<TableSite> sites = new HashSet<>();
        for (MissingInput entry : version.absentInput()) {
            List<String> hiddenTables = fragments.listHiddenTables(version, entry.fragment());
            version.listUnknownSites(history, subscriber, entry)
                    .forEach(site -> sites.add(new TableSite(entry.table(), Integer.parseInt(site))));
            for (int site = 0; site < history.topology().getSiteCount(); site++) {
                if (version.mayLackUnknownSite(history, site) || entry.sites().contains(String.valueOf(site))) {
                    sites.add(new TableSite(entry.table(), site));
                }
                for (String table : hiddenTables) {
                    sites.add(new TableSite(table, site));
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
