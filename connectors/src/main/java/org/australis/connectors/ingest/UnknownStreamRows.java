package org.australis.connectors.ingest;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import org.australis.connectors.input.Rejection;
import org.australis.connectors.input.StreamAssigner;

/**
 * The digests of the latest records that were rejected because their stream did not exist. Such a rejection becomes final
 * when this run takes over the stream, since it then sends the record's span without it.
 */
final class UnknownStreamRows {
    private static final int MAX_RECORD_COUNT = 200_000;

    private record Entry(String streamLabel, String digest) {}

    private final Deque<Entry> entries = new ArrayDeque<>();
    private final Set<String> acquiredLabels = new HashSet<>();

    /** Returns the digests that are final at once. */
    List<String> addRejections(List<Rejection> rejections, BiFunction<Rejection, String, String> digests) {
        List<String> finalDigests = new ArrayList<>();
        for (Rejection rejection : rejections) {
            String label = StreamAssigner.findUnknownStreamLabel(rejection);
            if (label != null && acquiredLabels.contains(label)) {
                finalDigests.add(digests.apply(rejection, label));
            } else if (label != null) {
                entries.add(new Entry(label, digests.apply(rejection, label)));
            }
            if (entries.size() > MAX_RECORD_COUNT) {
                entries.removeFirst();
            }
        }
        return finalDigests;
    }

    /** Returns the digests that become final. {@code streamValues} are values of the stream column. */
    List<String> acquireStreams(List<Object> streamValues) {
        streamValues.forEach(value -> acquiredLabels.add(StreamAssigner.formatStreamLabel(value)));
        List<String> finalDigests = entries.stream()
                .filter(entry -> acquiredLabels.contains(entry.streamLabel()))
                .map(Entry::digest)
                .toList();
        entries.removeIf(entry -> acquiredLabels.contains(entry.streamLabel()));
        return finalDigests;
    }
}
