package org.australis.dataflow.head;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.input.Provenance;

/** The sessions from which a tentative lane has read the rows of its lookback. A snapshot costs nothing while they stay the same. */
final class ProvenanceLog {
    /** Steps that have read from the same sessions. */
    static final class Entry {
        private final List<Provenance> provenances;
        private long to;

        Entry(List<Provenance> provenances, long to) {
            this.provenances = provenances;
            this.to = to;
        }

        /** Returns whether the rows that those steps read before {@code end} are known to be the committed ones. */
        boolean isVouched(long end) {
            return provenances.stream().allMatch(provenance -> provenance.vouchesFor(Math.min(to, end)));
        }

        boolean canBeVouched(long end) {
            return provenances.stream().allMatch(provenance -> provenance.canVouchFor(Math.min(to, end)));
        }
    }

    private final long lookback;
    private List<Entry> entries = List.of();

    ProvenanceLog(long lookback) {
        this.lookback = lookback;
    }

    ProvenanceLog createFork() {
        ProvenanceLog copy = new ProvenanceLog(lookback);
        copy.entries = entries.stream()
                .map(entry -> new Entry(entry.provenances, entry.to))
                .toList();
        return copy;
    }

    /** Returns the entries on which the last step depends. The list is immutable. */
    List<Entry> getEntries() {
        return entries;
    }

    void recordStep(List<Provenance> provenances, long from, long to) {
        Predicate<Entry> isObsolete = entry -> Timestamps.add(entry.to, lookback) <= from;
        // Steps may alternate between sessions for as long as nothing commits.
        Entry equalEntry = entries.reversed().stream()
                .filter(entry -> entry.provenances.equals(provenances))
                .findFirst()
                .orElse(null);
        if (equalEntry != null) {
            equalEntry.to = to;
        } else {
            entries = Stream.concat(
                            entries.stream().filter(entry -> !entry.isVouched(from)),
                            Stream.of(new Entry(provenances, to)))
                    .toList();
        }
        if (entries.stream().anyMatch(isObsolete)) {
            entries = entries.stream().filter(isObsolete.negate()).toList();
        }
    }
}
