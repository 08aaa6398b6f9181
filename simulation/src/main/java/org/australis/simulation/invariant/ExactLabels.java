package org.australis.simulation.invariant;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.feed.AbsentSpan;
import org.australis.engine.plan.QueryPlan;
import org.australis.protocol.feed.MissingInput;
import org.australis.simulation.history.History;
import org.australis.simulation.history.SubscriberHistory;
import org.australis.simulation.invariant.Violation.Severity;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Row;
import org.jspecify.annotations.Nullable;

/**
 * Each tentative version is exactly the result over all input but the spans of sites that its label names, and the added sites that it
 * declares as unknown. Only a fragment that was unreachable explains more.
 * A version of a monotonic query or a semi-join may also keep the rows of those that it replaces.
 */
final class ExactLabels implements Invariant {
    private record TableSite(String table, String site) {}

    /** {@code stream} is null for all streams of a site. */
    private record Absence(@Nullable String stream, Span span) {}

    @Override
    public void check(History history, Reporter reporter) {
        for (SubscriberHistory subscriber : history.subscribers()) {
            if (history.findPlan(subscriber).isPresent()) {
                findInexactVersion(history, subscriber)
                        .ifPresent(violation -> reporter.report(Severity.WRONG_STATUS, subscriber + ": " + violation));
            }
        }
    }

    private static Optional<String> findInexactVersion(History history, SubscriberHistory subscriber) {
        Map<Map<TableSite, List<Absence>>, NavigableMap<Long, List<Row>>> resultsByLabel = new HashMap<>();
        boolean isMonotonic = subscriber.getQuery().template().getShape() == QueryTemplate.Shape.MONOTONIC
                || subscriber.getQuery().template() == QueryTemplate.SEMI_JOIN;
        AbsentFragments fragments = new AbsentFragments(history, subscriber);
        for (TentativeVersion version : TentativeVersion.listVersions(subscriber)) {
            if (!canBeExact(history, version)
                    || version.absentInput().stream()
                            .anyMatch(entry -> !fragments
                                    .listHiddenTables(version, entry.fragment())
                                    .isEmpty())) {
                continue;
            }
            List<List<Row>> expectedResults = listPossibleAbsences(history, subscriber, version).stream()
                    .map(absences -> resultsByLabel
                            .computeIfAbsent(absences, label -> computeResult(history, subscriber, label))
                            .subMap(version.span().from(), version.span().to())
                            .values()
                            .stream()
                            .flatMap(List::stream)
                            .toList())
                    .toList();
            if (expectedResults.stream()
                    .noneMatch(isMonotonic ? version.rows()::containsAll : version.rows()::equals)) {
                return Optional.of(version.receipt() + " has " + version.rows() + ", but the result without "
                        + version.label() + " is " + expectedResults.getFirst());
            }
        }
        return Optional.empty();
    }

    /** A label cannot name an unknown site. */
    private static boolean canBeExact(History history, TentativeVersion version) {
        return IntStream.range(0, history.topology().getSiteCount())
                .noneMatch(site -> version.mayLackUnknownSite(history, site));
    }

    /** Returns the absent spans of the label, and those with each suffix of its unknown sites wholly absent. */
    private static List<Map<TableSite, List<Absence>>> listPossibleAbsences(
            History history, SubscriberHistory subscriber, TentativeVersion version) {
        List<Map<TableSite, List<Absence>>> candidates = new ArrayList<>();
        candidates.add(collectAbsentSpans(history, subscriber, version));
        List<TableSite> unknownSites = version.absentInput().stream()
                .flatMap(entry -> version.listUnknownSites(history, subscriber, entry).stream()
                        .map(site -> new TableSite(entry.table(), site)))
                .distinct()
                .toList();
        for (TableSite site : unknownSites.reversed()) {
            Map<TableSite, List<Absence>> absences = new HashMap<>(candidates.getLast());
            absences.put(site, List.of(new Absence(null, new Span(Timestamps.BEGINNING, Timestamps.END))));
            candidates.add(absences);
        }
        return candidates;
    }

    /** Only the spans of sites that the version also names to its users count. */
    private static Map<TableSite, List<Absence>> collectAbsentSpans(
            History history, SubscriberHistory subscriber, TentativeVersion version) {
        CatalogSnapshot catalog = history.samples().lastEntry().getValue().catalog();
        QueryPlan plan = history.findPlan(subscriber).orElseThrow();
        Map<TableSite, List<Absence>> spansBySite = new HashMap<>();
        for (MissingInput entry : version.absentInput()) {
            entry.sites().forEach(site -> spansBySite.put(new TableSite(entry.table(), site), new ArrayList<>()));
        }
        for (AbsentSpan span : version.label().absentSpans()) {
            String table = plan.scans().get(span.scan()).table();
            List<TableEntry.Stream> streams =
                    Objects.requireNonNull(catalog.find(TableEntry.KIND, table)).streams();
            span.decodeStreams().stream().mapToObj(streams::get).forEach(stream -> {
                List<Absence> absences = spansBySite.get(new TableSite(table, stream.getSiteOrName()));
                if (absences != null) {
                    absences.add(new Absence(stream.name(), new Span(span.from(), span.to())));
                }
            });
        }
        // The head knows only the name and the start of a site that is being added.
        for (MissingInput entry : version.absentInput()) {
            entry.sites().stream()
                    .filter(site ->
                            history.sources().get(Integer.parseInt(site)).getFirstTick()
                                    > history.samples().firstKey())
                    .forEach(site -> spansBySite.replace(
                            new TableSite(entry.table(), site),
                            List.of(),
                            List.of(new Absence(null, new Span(entry.since(), Timestamps.END)))));
        }
        return spansBySite;
    }

    private static NavigableMap<Long, List<Row>> computeResult(
            History history, SubscriberHistory subscriber, Map<TableSite, List<Absence>> absentSpans) {
        return history
                .reference()
                .computeResultWithoutSpans(
                        subscriber.getQuery().template(),
                        subscriber.getQueryStart(),
                        (table, site, stream) ->
                                absentSpans.getOrDefault(new TableSite(table, String.valueOf(site)), List.of()).stream()
                                        .filter(absence -> absence.stream() == null
                                                || absence.stream().equals(String.valueOf(stream)))
                                        .map(Absence::span)
                                        .toList())
                .stream()
                .collect(Collectors.groupingBy(Row::time, TreeMap::new, Collectors.toList()));
    }
}
