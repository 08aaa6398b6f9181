package org.australis.ingest.admission;

import java.util.List;
import java.util.Optional;
import org.australis.core.AustralisException;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Values;
import org.australis.ingest.StreamState;
import org.australis.ingest.log.LogEntry;
import org.australis.ingest.log.StreamSet;
import org.australis.ingest.replication.Member;
import org.australis.ingest.replication.Primary;
import org.australis.ingest.state.PartitionState;
import org.australis.ingest.state.StreamProgress;
import org.australis.ingest.state.StreamSpan;
import org.australis.ingest.store.PartitionStore;
import org.australis.ingest.store.SegmentRows;
import org.australis.protocol.source.SourceMessage;
import org.jspecify.annotations.Nullable;

/** The primary's rule for segments: the first content logged for a span wins. */
public final class Sequencer {
    private final Member member;

    private final SpaceGuard spaceGuard;

    public Sequencer(Member member, SpaceGuard spaceGuard) {
        this.member = member;
        this.spaceGuard = spaceGuard;
    }

    /**
     * Appends those parts of a segment that the log lacks, if the other parts equal the log. Otherwise appends nothing.
     *
     * @param hasAllRows see {@link SourceMessage.Segment}
     * @return null; or CONFLICT or RESTORED, or TRIMMED after appending, which hold once the present log is committed; or UNAVAILABLE
     *     to have it sent again
     */
    public @Nullable AustralisException admit(
            Primary primary, SegmentRows source, boolean hasAllRows, long originNanos) {
        PartitionStore store = member.getStore();
        PartitionState logged = store.getLogged();
        LogEntry.Segment segment = source.segment();
        AustralisException outcome = compareOverlaps(source);
        if (outcome != null && outcome.code() != AustralisException.Code.TRIMMED) {
            return outcome;
        }
        if (outcome != null && member.tryRestoreEntries(source)) {
            return new AustralisException(
                    AustralisException.Code.UNAVAILABLE, "the primary is restoring damaged entries from the segment");
        }
        List<StreamSpan> gaps = logged.findGaps(segment.streams(), segment.from(), segment.to());
        for (StreamSpan gap : gaps) {
            AustralisException refusal = checkGap(primary, segment, gap);
            if (refusal != null) {
                return refusal;
            }
        }
        StreamProgress restoredStream = hasAllRows ? null : findRestoredStream(segment);
        if (restoredStream != null) {
            return createError(
                    AustralisException.Code.RESTORED,
                    segment,
                    restoredStream,
                    "all its ingest members were restored or rebooted, so acknowledged rows before "
                            + Timestamps.format(restoredStream.getRestoreTime())
                            + " may be lost, and its committed frontier may be too early. Continue at the last boundary that was acknowledged"
                            + " to this program, or send all rows again, and assert that with \"has_all_rows\": true in the HTTP segment,"
                            + " open_writer(..., has_all_rows=True) in Python or SourceOptions.withAllRows() in Java. If no rows will be sent again,"
                            + " an operator can instead run ALTER STREAM "
                            + Values.quoteText(restoredStream.getDefinition().name()) + " INTO "
                            + member.getEntry().id().table() + " ABANDON HOLES");
        }
        for (StreamSpan gap : gaps) {
            SegmentRows piece = source.cut(gap, store.getColumns());
            primary.append(piece.encoded(), piece.rows().findDecodedBatch(), originNanos);
        }
        return outcome;
    }

    /** Returns a stream for which the segment has a new span before the restore time, or null. */
    @Nullable
    StreamProgress findRestoredStream(LogEntry.Segment segment) {
        PartitionState logged = member.getStore().getLogged();
        StreamSet streams = logged.selectInterruptedStreams(
                segment.streams(),
                stream -> segment.from() < stream.getRestoreTime()
                        && !stream.getCoverage()
                                .contains(segment.from(), Math.min(segment.to(), stream.getRestoreTime())));
        return streams.isEmpty() ? null : logged.getStream(streams.nextSetBit(0));
    }

    /** Compares the parts of a segment that the log has. The outcomes are those of {@link #admit}. */
    @Nullable
    AustralisException compareOverlaps(SegmentRows source) {
        if (source.segment().abandoned()) {
            // It gives up only the parts that the log lacks.
            return null;
        }
        AustralisException trimmedOutcome = null;
        for (StreamSpan overlap : member.getStore().getLogged().findOverlaps(source.segment())) {
            AustralisException refusal = compareOverlap(source, overlap);
            if (refusal != null && refusal.code() == AustralisException.Code.TRIMMED) {
                trimmedOutcome = refusal;
            } else if (refusal != null) {
                return refusal;
            }
        }
        return trimmedOutcome;
    }

    /** Returns whether the local log has no conflict with a segment: no other rows, and no gap that {@link #admit} refuses. */
    boolean isAdmissible(SegmentRows source, boolean hasAllRows) {
        PartitionState logged = member.getStore().getLogged();
        LogEntry.Segment segment = source.segment();
        return (hasAllRows || findRestoredStream(segment) == null)
                && logged.findOverlaps(segment).stream().allMatch(overlap -> compareOverlap(source, overlap) == null)
                && SegmentSelection.findPausedStreams(logged, segment).isEmpty();
    }

    private @Nullable AustralisException checkGap(Primary primary, LogEntry.Segment segment, StreamSpan gap) {
        PartitionState logged = member.getStore().getLogged();
        StreamSet pausedStreams =
                logged.selectInterruptedStreams(gap.streams(), stream -> stream.getState() == StreamState.PAUSED);
        if (!pausedStreams.isEmpty()) {
            // A deposed primary may have missed a RESUME. It cannot commit this entry, so its refusal never holds.
            primary.append(new LogEntry.TermStart(primary.getTerm()));
            return createError(
                    AustralisException.Code.CONFLICT,
                    segment,
                    logged.getStream(pausedStreams.nextSetBit(0)),
                    "the stream is paused");
        }
        if (member.isCongested()) {
            return new AustralisException(
                    AustralisException.Code.UNAVAILABLE, "the write queue of the primary is full");
        }
        return segment.rowCount() > 0 ? spaceGuard.checkGap(gap) : null;
    }

    private @Nullable AustralisException compareOverlap(SegmentRows source, StreamSpan overlap) {
        PartitionStore store = member.getStore();
        LogEntry.Segment segment = source.segment();
        List<StreamProgress> streams = overlap.streams().stream()
                .mapToObj(store.getLogged()::getStream)
                .toList();
        // Outside these times neither side has rows, so a long empty overlap costs no reading.
        boolean hasRows = segment.mayHaveRowsIn(overlap.from(), overlap.to());
        long firstRowTime = hasRows ? segment.firstRowTime() : Timestamps.END;
        long rowsEnd = hasRows ? segment.rowsEnd() : Timestamps.BEGINNING;
        for (StreamProgress stream : streams) {
            if (stream.getFirstRowTime() < overlap.to() && stream.getRowsEnd() > overlap.from()) {
                firstRowTime = Math.min(firstRowTime, stream.getFirstRowTime());
                rowsEnd = Math.max(rowsEnd, stream.getRowsEnd());
            }
        }
        StreamSpan part = new StreamSpan(
                overlap.streams(), Math.max(overlap.from(), firstRowTime), Math.min(overlap.to(), rowsEnd));
        if (part.from() >= part.to()) {
            return null;
        }
        // Rows before a damaged entry may be intact.
        long retainedFrom = store.getView().hasAllRows(part.from(), part.to())
                ? part.from()
                : store.getLog().getRetainedFrom();
        Optional<Boolean> isTrimmedPartEqual = compareTrimmedPart(
                source, streams, new StreamSpan(part.streams(), part.from(), Math.min(part.to(), retainedFrom)));
        part = new StreamSpan(part.streams(), Math.max(part.from(), retainedFrom), part.to());
        if (!isTrimmedPartEqual.orElse(true) || (part.from() < part.to() && !store.hasEqualRows(part, source))) {
            return createError(
                    AustralisException.Code.CONFLICT,
                    segment,
                    streams.getFirst(),
                    describeConflict(streams.getFirst(), overlap));
        }
        return isTrimmedPartEqual.isPresent()
                ? null
                : createError(
                        member.isHistoryComplete() && store.getView().hasAnalyzedGaps()
                                ? AustralisException.Code.TRIMMED
                                : AustralisException.Code.UNAVAILABLE,
                        segment,
                        streams.getFirst(),
                        "its span is committed, so continue at its end; but its rows before "
                                + Timestamps.format(retainedFrom)
                                + " could not be compared with the committed ones, which are trimmed or damaged");
    }

    /** Returns whether the rows of a part before the retained ones are equal, or empty if that is unknown. */
    private Optional<Boolean> compareTrimmedPart(SegmentRows source, List<StreamProgress> streams, StreamSpan part) {
        if (part.from() >= part.to()
                || (!source.segment().mayHaveRowsIn(part.from(), part.to())
                        && streams.stream()
                                .allMatch(stream -> stream.getAbandonedSpans().contains(part.from(), part.to())))) {
            return Optional.of(true);
        }
        return member.getStore().compareTrimmedRows(part, source);
    }

    private static String describeConflict(StreamProgress stream, StreamSpan overlap) {
        List<Span> abandonedSpans = stream.getAbandonedSpans().intersect(overlap.from(), overlap.to());
        if (!abandonedSpans.isEmpty()) {
            return "the span " + abandonedSpans.getFirst() + " was abandoned when the stream was paused or closed";
        }
        String cause = "other rows are already committed for " + new Span(overlap.from(), overlap.to());
        return switch (stream.getState()) {
            case ACTIVE -> cause;
            case PAUSED -> cause + ", and the stream is paused";
            case CLOSED -> cause + ", and the stream is closed";
        };
    }

    private static AustralisException createError(
            AustralisException.Code code, LogEntry.Segment segment, StreamProgress stream, String cause) {
        return new AustralisException(
                code,
                "segment " + new Span(segment.from(), segment.to()) + " of stream '"
                        + stream.getDefinition().name() + "': " + cause);
    }
}
