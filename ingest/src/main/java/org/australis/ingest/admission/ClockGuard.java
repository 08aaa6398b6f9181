package org.australis.ingest.admission;

import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.io.Clock;
import org.australis.core.schema.ClockSkew;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.ingest.log.LogEntry;
import org.australis.ingest.replication.Member;
import org.australis.ingest.state.PartitionState;
import org.australis.ingest.store.SegmentRows;

/**
 * Enforces {@code max_clock_skew}. A refusal is final, so it never rests on one clock: the segment must be too far ahead
 * of every member's, and for a single member also of the source's. Otherwise it is admitted, or deferred.
 */
public final class ClockGuard {
    private final Member member;
    private final Clock clock;
    private final Supplier<ClockSkew> skew;
    /** Each source's wall clock minus the local monotonic clock. */
    private final Map<String, Long> offsetsBySource = new HashMap<>();

    private final Map<Integer, Long> refusedTimesByStream = new HashMap<>();

    /**
     * The latest time that both a member's clock and a source have reached, minus the local monotonic clock. It outlasts a step
     * back of the members' clocks.
     */
    private long agreedOffset = Timestamps.BEGINNING;

    public ClockGuard(Member member, Clock clock, Supplier<ClockSkew> skew) {
        this.member = member;
        this.clock = clock;
        this.skew = skew;
    }

    /** Returns the time for which the last segment of a stream was refused or deferred, or BEGINNING. */
    public long getRefusedTime(int streamIndex) {
        return refusedTimesByStream.getOrDefault(streamIndex, Timestamps.BEGINNING);
    }

    void recordSourceClock(String source, long wallNanos) {
        offsetsBySource.put(source, wallNanos - clock.monotonicNanos());
    }

    void removeSource(String source) {
        offsetsBySource.remove(source);
    }

    /** Returns whether the segment is admitted, or false to have it sent again. Throws INVALID to refuse it. */
    boolean admitSegment(String source, SegmentRows rows) {
        LogEntry.Segment segment = rows.segment();
        long end = segment.getFiniteEnd();
        ClockSkew limit = skew.get();
        long memberTime = member.getClocks().getLatestTime();
        long now = clock.monotonicNanos();
        if (end <= limit.computeLimit(memberTime)) {
            agreedOffset = Math.max(agreedOffset, Timestamps.subtract(Math.min(end, memberTime), now));
        }
        if (end <= limit.computeLimit(Math.max(memberTime, Timestamps.add(agreedOffset, now)))
                || isBehindFrontiers(segment)) {
            if (!refusedTimesByStream.isEmpty()) {
                segment.streams().stream().forEach(refusedTimesByStream::remove);
            }
            return true;
        }
        segment.streams().stream().forEach(index -> refusedTimesByStream.put(index, end));
        OptionalLong confirmedTime = findConfirmedTime(source);
        if (confirmedTime.isPresent() && end > limit.computeLimit(confirmedTime.getAsLong())) {
            throw createRefusal(rows, limit, member.getClocks().getLatestTime());
        }
        return false;
    }

    /** Such a segment adds nothing to the log: it is a resend, or closes a stream that is ahead already. */
    private boolean isBehindFrontiers(LogEntry.Segment segment) {
        PartitionState logged = member.getStore().getLogged();
        return segment.streams().stream()
                .allMatch(index -> segment.getFiniteEnd()
                        <= logged.getStream(index).getCoverage().getFrontier());
    }

    private OptionalLong findConfirmedTime(String source) {
        if (member.getEntry().members().size() > 1) {
            return member.getClocks().isComplete()
                    ? OptionalLong.of(member.getClocks().getLatestTime())
                    : OptionalLong.empty();
        }
        Long offset = offsetsBySource.get(source);
        return offset == null ? OptionalLong.empty() : OptionalLong.of(Timestamps.add(offset, clock.monotonicNanos()));
    }

    private AustralisException createRefusal(SegmentRows rows, ClockSkew limit, long clockTime) {
        LogEntry.Segment segment = rows.segment();
        TableDefinition table = member.getStore().getColumns().getTable();
        String cause = "boundary " + limit.describeExcess(segment.getFiniteEnd(), clockTime);
        int firstRow = 0;
        for (Batch range : rows.rows()) {
            OptionalInt row = IntStream.range(0, range.rowCount())
                    .filter(index -> range.times()[index] >= limit.computeLimit(clockTime))
                    .findFirst();
            if (row.isPresent()) {
                long time = range.times()[row.getAsInt()];
                cause = "row " + (firstRow + row.getAsInt() + 1) + ", column '"
                        + table.schema().getField(table.timeColumn()).name() + "': "
                        + limit.describeExcess(time, clockTime);
                break;
            }
            firstRow += range.rowCount();
        }
        String stream = member.getStore()
                .getLogged()
                .getStream(segment.streams().nextSetBit(0))
                .getDefinition()
                .name();
        return AustralisException.invalid(
                "segment " + new Span(segment.from(), segment.to()) + " of stream '" + stream + "': " + cause);
    }
}
