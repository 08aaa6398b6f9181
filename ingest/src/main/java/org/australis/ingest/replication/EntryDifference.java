package org.australis.ingest.replication;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.australis.core.time.SpanSet;

/** The entries at which two holders' answers to one {@link EntryChecksums.Request} differ. */
final class EntryDifference {
    private final List<EntryChecksums.Entry> ownEntries = new ArrayList<>();
    private final List<EntryChecksums.Entry> otherEntries = new ArrayList<>();
    private final boolean hasSameIndexes;

    EntryDifference(EntryChecksums own, EntryChecksums other) {
        Map<Long, EntryChecksums.Entry> otherByIndex = new HashMap<>();
        other.entries().forEach(entry -> otherByIndex.put(entry.index(), entry));
        hasSameIndexes = own.entries().stream().allMatch(entry -> otherByIndex.containsKey(entry.index()));
        for (EntryChecksums.Entry entry : own.entries()) {
            EntryChecksums.Entry otherEntry = otherByIndex.getOrDefault(entry.index(), entry);
            if (!otherEntry.equals(entry)) {
                ownEntries.add(entry);
                otherEntries.add(otherEntry);
            }
        }
    }

    boolean isEmpty() {
        return ownEntries.isEmpty();
    }

    LongStream getIndexes() {
        return ownEntries.stream().mapToLong(EntryChecksums.Entry::index);
    }

    /** Returns whether the own entries cover all spans of the other holder's, and more. */
    boolean isOwnSuperset() {
        return hasSameIndexes && coversSpans(ownEntries, otherEntries) && !coversSpans(otherEntries, ownEntries);
    }

    /** Returns whether the other holder's entries cover all spans of the own ones, and more. */
    boolean isOwnSubset() {
        return hasSameIndexes && coversSpans(otherEntries, ownEntries) && !coversSpans(ownEntries, otherEntries);
    }

    private static boolean coversSpans(List<EntryChecksums.Entry> covering, List<EntryChecksums.Entry> covered) {
        Map<Long, SpanSet> spansByStream = new HashMap<>();
        covering.forEach(entry -> entry.listStreams()
                .forEach(stream -> spansByStream
                        .computeIfAbsent(stream, _ -> new SpanSet())
                        .add(entry.from(), entry.to())));
        return covered.stream()
                .allMatch(entry -> entry.listStreams()
                        .allMatch(stream -> spansByStream
                                .computeIfAbsent(stream, _ -> new SpanSet())
                                .contains(entry.from(), entry.to())));
    }
}
