package org.australis.simulation.invariant;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.TableEntry;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.feed.Label;
import org.australis.engine.plan.QueryPlan;
import org.australis.protocol.feed.MissingInput;
import org.australis.simulation.history.History;
import org.australis.simulation.history.SubscriberHistory;
import org.australis.simulation.history.SubscriberHistory.Receipt;
import org.australis.simulation.workload.InputData;
import org.australis.simulation.workload.Row;

/**
 * One version of a tentative event.
 *
 * @param stableFrontier the subscriber's at the first delivery of the span, since a later event can repeat that version
 * @param absentInput what the event names as absent
 * @param label the entries of all causes, with their absent spans
 */
record TentativeVersion(
        Receipt receipt, Span span, long stableFrontier, List<MissingInput> absentInput, Label label, List<Row> rows) {
    static List<TentativeVersion> listVersions(SubscriberHistory subscriber) {
        List<TentativeVersion> versions = new ArrayList<>();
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
                    versions.add(new TentativeVersion(
                            receipt,
                            new Span(event.from(), event.to()),
                            stableFrontiersByOutputEnd.higherEntry(event.from()).getValue(),
                            absentInput,
                            subscriber.findLabel(event, index),
                            rowsByVersion.get(index)));
                }
            }
        }
        return versions;
    }

    /**
     * Returns whether the version may lack a site without naming it, because the stable output has not passed the start of that added site. A
     * replica on the other side of a split cannot know its name.
     */
    boolean mayLackUnknownSite(History history, int site) {
        int firstTick = history.sources().get(site).getFirstTick();
        return !absentInput.isEmpty()
                && firstTick > history.samples().firstKey()
                && InputData.getTickStart(firstTick) >= stableFrontier;
    }

    /**
     * Returns the sites that {@code entry} declares as unknown, in the order of their creation: those with a stream that is newer than the
     * label's membership version. The stable output of another replica may have passed their start. If the query has another table whose
     * version has risen too, the first ones may be known.
     */
    List<String> listUnknownSites(History history, SubscriberHistory subscriber, MissingInput entry) {
        QueryPlan plan = history.findPlan(subscriber).orElse(null);
        if (plan == null || !entry.includesUnknownSites()) {
            return List.of();
        }
        CatalogSnapshot catalog = history.samples().lastEntry().getValue().catalog();
        return catalog.get(TableEntry.KIND, entry.table()).streams().stream()
                .filter(stream -> !stream.site().isEmpty()
                        && history.sources()
                                        .get(Integer.parseInt(stream.site()))
                                        .getFirstTick()
                                > history.samples().firstKey())
                .filter(stream -> label.membershipVersion()
                        < plan.scans().stream()
                                .mapToLong(scan -> scan.table().equals(entry.table())
                                        ? stream.membershipVersion()
                                        : catalog.get(TableEntry.KIND, scan.table())
                                                .membershipVersion())
                                .sum())
                .map(TableEntry.Stream::site)
                .distinct()
                .toList();
    }
}
