package org.australis.connectors.kafka;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Where a partition lacks records, as far as their gaps are not yet acknowledged.
 *
 * @param truncationOffsets ascending. Kafka has lost fetched records from each on, and others have replaced them.
 * @param compactedEnd an earlier offset without a record may have had a row. It is {@link #UNKNOWN_END} while the topic is compacted.
 * @param replacedEnd a truncation before it may lie anywhere up to it, so its gap does not end earlier; or 0
 */
record PartitionLosses(List<Long> truncationOffsets, long compactedEnd, long replacedEnd) {
    static final PartitionLosses NONE = new PartitionLosses(List.of(), 0, 0);
    static final long UNKNOWN_END = Long.MAX_VALUE;
    /** Matches the result of {@link #encodeLosses}. */
    static final String PATTERN = "(?:~\\d+)*(?:<\\d+)?(?:>\\d+)?";

    static PartitionLosses decodeLosses(String text) {
        String[] halves = text.split(">", -1);
        String[] parts = halves[0].split("<", -1);
        return new PartitionLosses(
                Stream.of(parts[0].split("~", -1)).skip(1).map(Long::valueOf).toList(),
                parts.length > 1 ? Long.parseLong(parts[1]) : 0,
                halves.length > 1 ? Long.parseLong(halves[1]) : 0);
    }

    String encodeLosses() {
        return truncationOffsets.stream().map(offset -> "~" + offset).collect(Collectors.joining())
                + (compactedEnd == 0 ? "" : "<" + compactedEnd)
                + (replacedEnd == 0 ? "" : ">" + replacedEnd);
    }

    /** The records that an earlier truncation has left after {@code offset} are gone too. */
    PartitionLosses addTruncation(long offset) {
        return new PartitionLosses(
                Stream.concat(truncationOffsets.stream().filter(earlier -> earlier < offset), Stream.of(offset))
                        .toList(),
                compactedEnd,
                Math.min(replacedEnd, offset));
    }

    /** Adds a truncation that is only known to lie between these offsets. */
    PartitionLosses addUncertainTruncation(long fromOffset, long toOffset) {
        return new PartitionLosses(
                addTruncation(fromOffset).addTruncation(toOffset).truncationOffsets, compactedEnd, toOffset);
    }

    PartitionLosses withCompactedEnd(long offset) {
        return new PartitionLosses(truncationOffsets, offset, replacedEnd);
    }

    /** Omits the truncations up to {@code lastLossOffset}, and a compaction that ends by {@code committedOffset}. */
    PartitionLosses removePassed(long lastLossOffset, long committedOffset) {
        return new PartitionLosses(
                truncationOffsets.stream()
                        .filter(offset -> offset > lastLossOffset)
                        .toList(),
                compactedEnd > committedOffset ? compactedEnd : 0,
                replacedEnd > lastLossOffset ? replacedEnd : 0);
    }
}
