package org.australis.ingest.replication;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;

/** The entries at which two holders' answers to one {@link EntryChecksums.Request} differ. */
final class EntryDifference {
    private final List<EntryChecksums.Entry> ownEntries = new ArrayList<>();
    private final List<EntryChecksums.Entry> otherEntries = new ArrayList<>();
    private final EntryChecksums own;
    private final EntryChecksums other;
    private final boolean hasSameIndexes;

    EntryDifference(EntryChecksums own, EntryChecksums other) {
        this.own = own;
        this.other = other;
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

    /** Returns a time after the rows of the other holder's differing entries. */
    long findOtherRowsEnd() {
        return otherEntries.stream().mapToLong(EntryChecksums.Entry::rowsEnd).reduce(Timestamps.BEGINNING, Math::max);
    }

    /** Returns whether the own entries cover all spans of the other holder's and more, and that proves them. */
    boolean isOwnSuperset() {
        return canCompareSpans(own.commitIndex())
                && coversSpans(ownEntries, otherEntries)
                && !coversSpans(otherEntries, ownEntries);
    }

    /** Returns whether the other holder's entries cover all spans of the own ones and more, and that proves them. */
    boolean isOwnSubset() {
        return canCompareSpans(other.commitIndex())
                && coversSpans(otherEntries, ownEntries)
                && !coversSpans(ownEntries, otherEntries);
    }

    /**
     * The additional spans of replaced entries are committed at other indexes up to their holder's {@code commitIndex}. An overlap or a
     * second difference shows that only if both holders have all of those indexes.
     */
    private boolean canCompareSpans(long commitIndex) {
        return hasSameIndexes
                && getIndexes().allMatch(index -> index <= commitIndex)
                && commitIndex < Math.min(own.prefixEndIndex(), other.prefixEndIndex());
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
