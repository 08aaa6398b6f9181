package org.australis.simulation.invariant;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.feed.Label;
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
}
