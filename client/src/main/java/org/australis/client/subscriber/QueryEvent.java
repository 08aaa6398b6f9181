package org.australis.client.subscriber;

import java.util.List;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.RowOrder;
import org.australis.protocol.feed.FeedState;
import org.australis.protocol.feed.MissingInput;
import org.australis.protocol.feed.MissingInputs;
import org.jspecify.annotations.Nullable;

/** An event of a subscription. Spans are {@code [from, to)} in result time, and rows are in canonical order. */
public sealed interface QueryEvent {
    /** Final rows. Stable spans are contiguous, and one that ends at {@code Timestamps.END} ends the query. */
    record Stable(long from, long to, Batch rows) implements QueryEvent {}

    /**
     * Rows over the input that has arrived. The span overlaps no tentative span that has not been undone.
     *
     * @param rows the rows of all versions. Those that several versions share occur once.
     * @param missing the input that any version lacks
     * @param versions oldest first, except that one precedes those whose absent sites include its own. There are several if each has input that the others lack, as when replicas reach different regions.
     */
    record Tentative(long from, long to, Batch rows, List<MissingInput> missing, List<Version> versions)
            implements QueryEvent {
        /** Creates an event with one version. */
        public Tentative(long from, long to, Batch rows, List<MissingInput> missing) {
            this(from, to, rows, missing, List.of(new Version(rows, missing)));
        }

        /** Creates an event from at least one version. */
        public static Tentative ofVersions(long from, long to, List<Version> versions) {
            if (versions.size() == 1) {
                return new Tentative(
                        from,
                        to,
                        versions.getFirst().rows(),
                        versions.getFirst().missing());
            }
            return new Tentative(
                    from,
                    to,
                    RowOrder.sort(RowMultisets.uniteRows(
                            versions.stream().map(Version::rows).toList())),
                    MissingInputs.merge(versions.stream()
                            .flatMap(version -> version.missing().stream())
                            .toList()),
                    versions);
        }

        /** Returns, for each version, the indexes of its rows in {@link #rows}. */
        public List<List<Integer>> listRowIndexesByVersion() {
            if (versions.size() == 1) {
                return List.of(IntStream.range(0, rows.rowCount()).boxed().toList());
            }
            return versions.stream()
                    .map(version -> RowMultisets.listSharedRows(rows, version.rows()))
                    .toList();
        }
    }

    /** The result of a span over the input of one replica. */
    record Version(Batch rows, List<MissingInput> missing) {}

    /** Removes the tentative rows whose result time is in the span. Their replacement follows at once. */
    record Undo(long from, long to) implements QueryEvent {}

    /**
     * Sent when the state changes, and after a second without another event.
     *
     * @param fallback whether a fallback head supplies tentative output. {@code missing} then also names the fragments that are unreachable.
     */
    record Status(FeedState state, List<MissingInput> missing, boolean fallback) implements QueryEvent {
        public Status(FeedState state, List<MissingInput> missing) {
            this(state, missing, false);
        }
    }

    /** Returns the part of this event before {@code until}, or null if there is none. */
    default @Nullable QueryEvent clipAt(long until) {
        return switch (this) {
            case Stable(long start, long end, Batch rows)
            when start < until -> new Stable(start, Math.min(end, until), rows.slice(start, until));
            case Tentative(long start, long end, Batch _, List<MissingInput> _, List<Version> versions)
            when start < until ->
                Tentative.ofVersions(
                        start,
                        Math.min(end, until),
                        versions.stream()
                                .map(version -> new Version(version.rows().slice(start, until), version.missing()))
                                .toList());
            case Undo(long start, long end) when start < until -> new Undo(start, Math.min(end, until));
            case Status _ -> this;
            default -> null;
        };
    }
}
