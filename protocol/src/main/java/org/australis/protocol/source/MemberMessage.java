package org.australis.protocol.source;

import java.util.BitSet;
import java.util.List;
import org.australis.core.AustralisException;
import org.australis.core.io.Timeouts;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** A message from a member to a source. */
public sealed interface MemberMessage {
    /** The ordinals are part of the wire format. */
    enum Type {
        STATUS,
        RECEIPT,
        COMMIT,
        CREDIT,
        PENDING_REQUEST
    }

    /**
     * Returns the silence of a primary after which a remote member gets live segments from their source: two lost
     * heartbeats. It is below the failure timeout, so that the member is current when consumers turn to it.
     */
    static long computeSilenceLimit(Timeouts timeouts) {
        return timeouts.heartbeatIntervalNanos() * 5 / 2;
    }

    void write(WireWriter writer);

    static MemberMessage read(WireReader reader) {
        return switch (reader.readEnum(Type.values())) {
            case STATUS ->
                new Status(
                        reader.readVarLong(),
                        reader.readList(WireReader::readString),
                        Term.read(reader),
                        Term.read(reader),
                        reader.readBoolean());
            case RECEIPT ->
                new Receipt(
                        reader.readVarLong(),
                        reader.readBoolean() ? LogPosition.read(reader) : null,
                        reader.readBoolean()
                                ? new AustralisException(
                                        reader.readEnum(AustralisException.Code.values()), reader.readString())
                                : null,
                        Details.read(reader));
            case COMMIT -> new Commit(LogOutline.read(reader));
            case CREDIT -> new Credit(reader.readVarLong());
            case PENDING_REQUEST -> new PendingRequest(reader.readVarLong());
        };
    }

    /**
     * The replica set as the sender knows it.
     *
     * @param primaryTerm the term in which the sender is the primary, or {@link Term#NONE}
     * @param followedTerm the term of the primary that the sender has just heard from, or {@link Term#NONE}
     * @param isReadable whether scans can read the live segments that the sender gets
     */
    record Status(long epoch, List<String> members, Term primaryTerm, Term followedTerm, boolean isReadable)
            implements MemberMessage {
        @Override
        public void write(WireWriter writer) {
            writer.writeEnum(Type.STATUS);
            writer.writeVarLong(epoch);
            writer.writeList(members, WireWriter::writeString);
            primaryTerm.write(writer);
            followedTerm.write(writer);
            writer.writeBoolean(isReadable);
        }
    }

    /**
     * The answer to a segment. With a position, the segment is acknowledged, or refused if there is a refusal, once that
     * position is committed; so a member keeps no state per unacknowledged segment. Without a position, a refusal
     * other than UNAVAILABLE is final at once, and otherwise the source must send the segment again.
     */
    record Receipt(
            long segmentId,
            @Nullable LogPosition position,
            @Nullable AustralisException refusal,
            Details details) implements MemberMessage {
        public Receipt(long segmentId, @Nullable LogPosition position, @Nullable AustralisException refusal) {
            this(segmentId, position, refusal, Details.NONE);
        }

        @Override
        public void write(WireWriter writer) {
            writer.writeEnum(Type.RECEIPT);
            writer.writeVarLong(segmentId);
            writer.writeBoolean(position != null);
            if (position != null) {
                position.write(writer);
            }
            writer.writeBoolean(refusal != null);
            if (refusal != null) {
                writer.writeEnum(refusal.code());
                writer.writeString(String.valueOf(refusal.getMessage()));
            }
            details.write(writer);
        }
    }

    /**
     * What a primary adds to a receipt.
     *
     * @param pausedStream a paused stream because of which the segment must be sent again, or empty
     * @param abandonedRows the indexes of the segment's rows that were not logged, because their span is abandoned
     * @param hole the first hole that precedes the segment in the log
     * @param lacksSpace whether the segment was refused for disk space, so that only the oldest one of its streams is worth sending again
     */
    record Details(
            String pausedStream,
            BitSet abandonedRows,
            @Nullable Hole hole,
            boolean lacksSpace) {
        public static final Details NONE = new Details("", new BitSet(), null);
        public static final Details SPACE_SHORTAGE = new Details("", new BitSet(), null, true);

        public Details(String pausedStream, BitSet abandonedRows, @Nullable Hole hole) {
            this(pausedStream, abandonedRows, hole, false);
        }

        static Details read(WireReader reader) {
            Details details = new Details(
                    reader.readString(),
                    BitSet.valueOf(reader.readBytes()),
                    reader.readBoolean() ? Hole.read(reader) : null,
                    reader.readBoolean());
            // A source keeps each receipt until its commit.
            return details.equals(NONE) ? NONE : details;
        }

        void write(WireWriter writer) {
            writer.writeString(pausedStream);
            writer.writeBytes(abandonedRows.toByteArray());
            writer.writeBoolean(hole != null);
            if (hole != null) {
                hole.write(writer);
            }
            writer.writeBoolean(lacksSpace);
        }
    }

    /**
     * Limits the segments of a backlog session that have no receipt, by {@link SourceMessage.Segment#estimateMemoryBytes}.
     * The last segment may exceed the limit, so one segment is always allowed.
     */
    record Credit(long byteCount) implements MemberMessage {
        @Override
        public void write(WireWriter writer) {
            writer.writeEnum(Type.CREDIT);
            writer.writeVarLong(byteCount);
        }
    }

    /** Announces the committed prefix of the log. The outline may omit old terms. */
    record Commit(LogOutline committed) implements MemberMessage {
        @Override
        public void write(WireWriter writer) {
            writer.writeEnum(Type.COMMIT);
            committed.write(writer);
        }
    }

    /** Asks for a {@link SourceMessage.PendingReport}. */
    record PendingRequest(long id) implements MemberMessage {
        @Override
        public void write(WireWriter writer) {
            writer.writeEnum(Type.PENDING_REQUEST);
            writer.writeVarLong(id);
        }
    }
}
