package org.australis.dataflow.input;

import java.util.HashMap;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.input.wire.InputMessage;

/** The members of a partition that lack the rows which one reader needs next. */
final class Refusals {
    private final MemberLinks links;
    private final Map<String, InputMessage.Trimmed> refusalsByNode = new HashMap<>();

    Refusals(MemberLinks links) {
        this.links = links;
    }

    void addRefusal(String nodeName, InputMessage.Trimmed refusal) {
        refusalsByNode.put(nodeName, refusal);
        links.startSearch();
    }

    /** Forgets the refusals of a time that the reader has now read. */
    void recordRead(long time) {
        refusalsByNode.values().removeIf(refusal -> time < refusal.readableFrom());
    }

    /** See {@link ScanReader#findReadableFrom}. */
    long findReadableFrom() {
        if (refusalsByNode.isEmpty()) {
            return Timestamps.BEGINNING;
        }
        ToLongFunction<String> readableFrom = node ->
                refusalsByNode.containsKey(node) ? refusalsByNode.get(node).readableFrom() : Timestamps.BEGINNING;
        long latest = links.getCandidates().stream().mapToLong(readableFrom).reduce(Timestamps.BEGINNING, Math::max);
        return links.getCandidates().stream()
                .filter(links::mayRespond)
                .mapToLong(readableFrom)
                .reduce(latest, Math::min);
    }

    /** See {@link ScanReader#findRetainedFrom}. */
    long findRetainedFrom() {
        return refusalsByNode.isEmpty()
                ? Timestamps.BEGINNING
                : links.getCandidates().stream()
                        .map(refusalsByNode::get)
                        .mapToLong(refusal ->
                                refusal != null && refusal.isFinal() ? refusal.readableFrom() : Timestamps.BEGINNING)
                        .min()
                        .orElse(Timestamps.BEGINNING);
    }
}
