package org.australis.simulation.invariant;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.time.Timestamps;
import org.australis.protocol.feed.MissingInput;
import org.australis.simulation.history.History;
import org.australis.simulation.history.SubscriberHistory;
import org.australis.simulation.invariant.Violation.Severity;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Row;

/**
 * A delivered tentative version is replaced only by an event that has a version with all of its input. That version names
 * no other absent site or fragment. In a monotonic query it has all of the old rows. In a masked query its rows count all
 * the tuples that the old ones counted.
 */
final class TentativeReplacement implements Invariant {
    private record Version(List<MissingInput> missing, List<Row> rows) {
        Version slice(long from, long to) {
            return new Version(
                    missing,
                    rows.stream()
                            .filter(row -> row.time() >= from && row.time() < to)
                            .toList());
        }

        /** Lists each absent fragment, and each absent region followed by its absent sites. */
        List<List<String>> listAbsentInput() {
            return missing.stream()
                    .filter(entry -> entry.cause() == MissingInput.Cause.ABSENT)
                    .flatMap(entry -> Stream.concat(Stream.of(""), entry.sites().stream())
                            .map(site -> List.of(entry.table(), entry.region(), entry.fragment(), site)))
                    .toList();
        }
    }

    @Override
    public void check(History history, Reporter reporter) {
        for (SubscriberHistory subscriber : history.subscribers()) {
            QueryTemplate.Shape shape = subscriber.getQuery().template().getShape();
            findLostInput(
                            subscriber,
                            (version, old) -> old.listAbsentInput().containsAll(version.listAbsentInput())
                                    && (shape != QueryTemplate.Shape.MONOTONIC || hasAllRowsOf(version, old)))
                    .ifPresent(violation -> reporter.report(Severity.SAFETY, subscriber + ": " + violation));
            if (shape == QueryTemplate.Shape.MASKED) {
                findLostInput(subscriber, TentativeReplacement::countsAllTuplesOf)
                        .ifPresent(violation -> reporter.report(Severity.VANISHED_ROW, subscriber + ": " + violation));
            }
        }
    }

    private static Optional<String> findLostInput(
            SubscriberHistory subscriber, BiPredicate<Version, Version> hasAllInputOf) {
        // Each entry applies up to the next one.
        NavigableMap<Long, List<Version>> versionsByStart = new TreeMap<>(Map.of(Timestamps.BEGINNING, List.of()));
        for (SubscriberHistory.Receipt receipt : subscriber.getReceipts()) {
            if (!(receipt.event() instanceof QueryEvent.Tentative event)) {
                continue;
            }
            List<List<Row>> rowsByVersion = receipt.listRowsByVersion();
            List<Version> versions = IntStream.range(0, rowsByVersion.size())
                    .mapToObj(index -> new Version(event.versions().get(index).missing(), rowsByVersion.get(index)))
                    .toList();
            for (long edge : List.of(event.from(), event.to())) {
                versionsByStart.put(edge, versionsByStart.floorEntry(edge).getValue());
            }
            Map<Long, List<Version>> replaced = versionsByStart.subMap(event.from(), event.to());
            for (Map.Entry<Long, List<Version>> entry : replaced.entrySet()) {
                for (Version delivered : entry.getValue()) {
                    Version old = delivered.slice(entry.getKey(), versionsByStart.higherKey(entry.getKey()));
                    if (versions.stream().noneMatch(version -> hasAllInputOf.test(version, old))) {
                        return Optional.of(receipt + " lacks input of the version that it replaces from "
                                + Row.formatTime(entry.getKey()) + ": its label " + old.missing() + " became "
                                + versions.stream().map(Version::missing).toList()
                                + ", and its rows " + old.rows() + " became " + rowsByVersion);
                    }
                }
            }
            replaced.clear();
            versionsByStart.put(event.from(), versions);
        }
        return Optional.empty();
    }

    private static boolean hasAllRowsOf(Version version, Version old) {
        List<Row> unmatchedRows = new ArrayList<>(version.rows());
        return old.rows().stream().allMatch(unmatchedRows::remove);
    }

    private static boolean countsAllTuplesOf(Version version, Version old) {
        Map<Row, Long> masksByGroup = new HashMap<>();
        version.rows().forEach(row -> masksByGroup.put(row.getGroup(), row.getLong(2)));
        return old.rows().stream()
                .allMatch(row -> (row.getLong(2) & ~masksByGroup.getOrDefault(row.getGroup(), 0L)) == 0);
    }
}
