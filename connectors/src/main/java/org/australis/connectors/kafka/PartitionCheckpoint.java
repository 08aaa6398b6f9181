package org.australis.connectors.kafka;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.Uuid;
import org.australis.core.AustralisException;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Values;
import org.jspecify.annotations.Nullable;

/**
 * Where reading a partition resumes. It is stored as the group's committed offset and its metadata.
 *
 * @param position every row before its offset is acknowledged
 * @param readOffset a row before it whose time is before {@code acknowledgedTime} is acknowledged too; a later one is late
 * @param clockBoundaries those of {@code --max-lag} on which an unacknowledged segment may depend, in offset order
 * @param originOffset the offset from which the group has read the partition without a gap. After a truncation before {@code position} it is any greater number.
 * @param fetchEnd the furthest that the group has fetched, or null if that is unknown
 */
record PartitionCheckpoint(
        Position position,
        long readOffset,
        long acknowledgedTime,
        List<ClockBoundary> clockBoundaries,
        List<FutureRange> futureRanges,
        long originOffset,
        @Nullable LogEnd fetchEnd,
        Availability availability,
        ArrivalBounds arrivals,
        PartitionLosses losses) {
    private static final String FORMAT_NAME = "australis/";

    /** Version 1 has no clock boundaries, version 2 no origin, version 3 none of the later components, and version 4 neither an answer time nor arrival bounds. */
    private static final String FORMAT = FORMAT_NAME + "5";

    private static final Pattern METADATA = Pattern.compile("(?<state>" + FORMAT_NAME
            + "[1-5]( -?\\d+){4}( \\d+ -?\\d+)*(;\\d+ \\d+ -?\\d+)*(@\\d+(@\\d+@\\d+)?)?)(!(?<reconnectEnd>\\d+))?(\\^(?<answerTime>\\d+))?(?<arrivals>"
            + ArrivalBounds.PATTERN + ")(?<losses>"
            + PartitionLosses.PATTERN + ")");
    private static final Pattern TOPIC_ID_SUFFIX = Pattern.compile("#([-\\w]{22})$");

    /** From {@code offset} on, a row before {@code time} is late. */
    record ClockBoundary(long offset, long time) {}

    /** The records of these offsets whose time is at least {@code minTime} were ahead of the clock. */
    record FutureRange(long firstOffset, long lastOffset, long minTime) {}

    /** An offset, and the state of the disorder filter before the record that has it. */
    record Position(long offset, long latestTime, long boundary) {}

    /** The first fetched record of a leader epoch. */
    record EpochStart(int leaderEpoch, RecordFingerprint firstRecord) {}

    /** The number of committed records from {@code firstOffset} to before {@code endOffset}. */
    record RecordCount(long firstOffset, long endOffset, long count) {}

    /**
     * The offset after a batch of records, and the leader epoch of that batch. Only the state of a machine has the fingerprints.
     *
     * @param epochStarts those of the latest fetched epochs, in order
     * @param recordCount that of the unacknowledged fetches. Only it shows that a transaction has another outcome after a restore.
     */
    record LogEnd(
            long offset,
            int leaderEpoch,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            RecordFingerprint lastRecord,

            @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
            List<EpochStart> epochStarts,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            RecordCount recordCount) {
        private static final int MAX_EPOCH_COUNT = 4;

        static LogEnd createAt(long offset, int leaderEpoch) {
            return new LogEnd(offset, leaderEpoch, null, List.of(), null);
        }

        /** Returns the end after a fetch of {@code records}, some of which may have been fetched before. */
        LogEnd addRecords(long nextOffset, int nextEpoch, List<ConsumerRecord<byte[], byte[]>> records) {
            List<EpochStart> starts = new ArrayList<>(epochStarts);
            for (ConsumerRecord<byte[], byte[]> record : records) {
                int epoch = record.leaderEpoch().orElse(nextEpoch);
                if (starts.isEmpty() || epoch > starts.getLast().leaderEpoch()) {
                    starts.add(new EpochStart(epoch, RecordFingerprint.fromRecord(record)));
                }
            }
            return new LogEnd(
                    nextOffset,
                    nextEpoch,
                    records.isEmpty() ? lastRecord : RecordFingerprint.fromRecord(records.getLast()),
                    List.copyOf(starts.subList(Math.max(0, starts.size() - MAX_EPOCH_COUNT), starts.size())),
                    null);
        }

        LogEnd withRecordCount(RecordCount count) {
            return new LogEnd(offset, leaderEpoch, lastRecord, epochStarts, count);
        }

        LogEnd removeFingerprints() {
            return createAt(offset, leaderEpoch);
        }

        boolean isAfter(@Nullable LogEnd other) {
            return other == null
                    || leaderEpoch > other.leaderEpoch
                    || (leaderEpoch == other.leaderEpoch && offset > other.offset);
        }
    }

    static PartitionCheckpoint createAt(long offset) {
        return createAt(offset, offset);
    }

    /** Returns the latest boundary that the earlier run is known to have set, or BEGINNING. */
    long findLatestBoundary() {
        return clockBoundaries.stream().mapToLong(ClockBoundary::time).reduce(acknowledgedTime, Math::max);
    }

    /** Returns the checkpoint for a log whose fetched records from {@code offset} on are gone. The unacknowledged ones before it are still read. */
    PartitionCheckpoint truncateAt(long offset) {
        if (offset <= position.offset()) {
            return createAt(offset, Math.max(originOffset, readOffset) + 1)
                    .withEvidence(null, availability, PartitionLosses.NONE.withCompactedEnd(losses.compactedEnd()));
        }
        return new PartitionCheckpoint(
                position,
                Math.min(readOffset, offset),
                acknowledgedTime,
                clockBoundaries.stream()
                        .filter(boundary -> boundary.offset() <= offset)
                        .toList(),
                futureRanges.stream()
                        .filter(range -> range.firstOffset() < offset)
                        .map(range -> new FutureRange(
                                range.firstOffset(), Math.min(range.lastOffset(), offset - 1), range.minTime()))
                        .toList(),
                originOffset,
                null,
                availability,
                arrivals,
                losses.addTruncation(offset));
    }

    /** Returns the checkpoint after a gap, for a log that begins at {@code offset}. It keeps the evidence of later losses. */
    PartitionCheckpoint skipTo(long offset) {
        PartitionCheckpoint start = createAt(offset);
        return new PartitionCheckpoint(
                start.position,
                offset,
                Timestamps.BEGINNING,
                List.of(),
                List.of(),
                offset,
                fetchEnd != null && fetchEnd.offset() > offset ? fetchEnd : null,
                availability,
                arrivals,
                losses.removePassed(offset, offset));
    }

    /** Returns whether no run has read the partition. */
    boolean isInitial() {
        return withEvidence(fetchEnd, Availability.UNKNOWN, losses).equals(createAt(0));
    }

    PartitionCheckpoint withLosses(PartitionLosses newLosses) {
        return withEvidence(fetchEnd, availability, newLosses);
    }

    PartitionCheckpoint withFetchEnd(LogEnd end) {
        return withEvidence(end, availability, losses);
    }

    private PartitionCheckpoint withEvidence(
            @Nullable LogEnd newEnd, Availability newAvailability, PartitionLosses newLosses) {
        return new PartitionCheckpoint(
                position,
                readOffset,
                acknowledgedTime,
                clockBoundaries,
                futureRanges,
                originOffset,
                newEnd,
                newAvailability,
                arrivals,
                newLosses);
    }

    private static PartitionCheckpoint createAt(long offset, long originOffset) {
        return new PartitionCheckpoint(
                new Position(offset, Timestamps.BEGINNING, Timestamps.BEGINNING),
                offset,
                Timestamps.BEGINNING,
                List.of(),
                List.of(),
                originOffset,
                null,
                Availability.UNKNOWN,
                ArrivalBounds.NONE,
                PartitionLosses.NONE);
    }

    /** A run may commit to a new topic of the same name before it detects the change. */
    static boolean isOfOtherTopic(OffsetAndMetadata committed, Uuid topicId) {
        Matcher suffix = TOPIC_ID_SUFFIX.matcher(committed.metadata());
        return committed.metadata().startsWith(FORMAT_NAME)
                && !topicId.equals(Uuid.ZERO_UUID)
                && suffix.find()
                && !suffix.group(1).equals(topicId.toString());
    }

    /** An offset that another tool has committed has no state. */
    static PartitionCheckpoint decodeOffset(OffsetAndMetadata committed) {
        String metadata = TOPIC_ID_SUFFIX.matcher(committed.metadata()).replaceFirst("");
        if (!metadata.startsWith(FORMAT_NAME)) {
            return createAt(committed.offset());
        }
        Matcher matcher = METADATA.matcher(metadata);
        if (!matcher.matches()) {
            throw AustralisException.corrupt("the committed offset has the metadata " + Values.quoteText(metadata)
                    + "; expected the format " + FORMAT);
        }
        String[] stateAndOrigin = matcher.group("state").split("@", -1);
        String[] parts = stateAndOrigin[0].split(";", -1);
        List<FutureRange> futureRanges = Arrays.stream(parts)
                .skip(1)
                .map(part -> part.split(" ", -1))
                .map(values -> new FutureRange(
                        Long.parseLong(values[0]), Long.parseLong(values[1]), Long.parseLong(values[2])))
                .toList();
        long[] fields = Arrays.stream(parts[0].split(" ", -1))
                .skip(1)
                .mapToLong(Long::parseLong)
                .toArray();
        List<ClockBoundary> clockBoundaries = new ArrayList<>();
        for (int index = 4; index < fields.length; index += 2) {
            clockBoundaries.add(new ClockBoundary(fields[index], fields[index + 1]));
        }
        return new PartitionCheckpoint(
                new Position(committed.offset(), fields[0], fields[1]),
                fields[2],
                fields[3],
                clockBoundaries,
                futureRanges,
                stateAndOrigin.length > 1 ? Long.parseLong(stateAndOrigin[1]) : 0,
                stateAndOrigin.length > 2
                        ? LogEnd.createAt(Long.parseLong(stateAndOrigin[2]), Integer.parseInt(stateAndOrigin[3]))
                        : null,
                new Availability(parseTime(matcher.group("answerTime")), parseTime(matcher.group("reconnectEnd"))),
                ArrivalBounds.decodeBounds(matcher.group("arrivals")),
                PartitionLosses.decodeLosses(matcher.group("losses")));
    }

    OffsetAndMetadata encodeOffset(Uuid topicId) {
        return new OffsetAndMetadata(
                position.offset(),
                FORMAT + " " + position.latestTime() + " " + position.boundary() + " " + readOffset + " "
                        + acknowledgedTime
                        + clockBoundaries.stream()
                                .map(boundary -> " " + boundary.offset() + " " + boundary.time())
                                .collect(Collectors.joining())
                        + futureRanges.stream()
                                .map(range ->
                                        ";" + range.firstOffset() + " " + range.lastOffset() + " " + range.minTime())
                                .collect(Collectors.joining())
                        + "@" + originOffset
                        + (fetchEnd == null ? "" : "@" + fetchEnd.offset() + "@" + fetchEnd.leaderEpoch())
                        + formatTime("!", availability.reconnectEnd()) + formatTime("^", availability.answerTime())
                        + arrivals.encodeBounds() + losses.encodeLosses()
                        + (topicId.equals(Uuid.ZERO_UUID) ? "" : "#" + topicId));
    }

    private static String formatTime(String prefix, long time) {
        return time == Timestamps.BEGINNING ? "" : prefix + time;
    }

    private static long parseTime(@Nullable String text) {
        return text == null ? Timestamps.BEGINNING : Long.parseLong(text);
    }
}
