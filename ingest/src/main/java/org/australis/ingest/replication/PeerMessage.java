package org.australis.ingest.replication;

import org.australis.catalog.metadata.PartitionEntry;
import org.australis.core.wire.Json;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.ingest.log.EncodedEntry;
import org.australis.ingest.log.StreamSet;
import org.australis.ingest.log.StreamSets;
import org.australis.protocol.source.LogOutline;
import org.australis.protocol.source.LogPosition;
import org.australis.protocol.source.Term;

/** A message between two holders of a partition. */
sealed interface PeerMessage {
    /** The ordinals are part of the wire format. */
    enum Type {
        HELLO,
        HEARTBEAT,
        OFFER,
        LEAD,
        REJECT,
        FOLLOW,
        INSTALL,
        APPEND,
        ACKNOWLEDGE,
        COMMIT,
        FETCH_HISTORY,
        HISTORY_START,
        HISTORY_ENTRY,
        HISTORY_ABSENT,
        BLOCK
    }

    /** One handshake of a primary with a backup, and the messages that follow it. */
    record Round(Term term, long number) {
        static Round read(WireReader reader) {
            return new Round(Term.read(reader), reader.readVarLong());
        }

        void writeHeader(WireWriter writer, Type type) {
            writer.writeEnum(type);
            term.write(writer);
            writer.writeVarLong(number);
        }
    }

    void write(WireWriter writer);

    static PeerMessage read(WireReader reader) {
        return switch (reader.readEnum(Type.values())) {
            case HELLO -> new Hello(Json.decode(reader.readBytes(), PartitionEntry.class));
            case HEARTBEAT ->
                new Heartbeat(
                        LogPosition.read(reader),
                        reader.readBoolean(),
                        reader.readLong(),
                        reader.readVarLong(),
                        reader.readVarLong(),
                        reader.readVarLong(),
                        reader.readVarLong(),
                        reader.readLong(),
                        StreamSets.read(reader));
            case OFFER -> new Offer(reader.readLong(), EncodedEntry.decode(reader.readBytes()));
            case LEAD ->
                new Lead(
                        Round.read(reader),
                        LogOutline.read(reader),
                        reader.readVarLong(),
                        reader.readBoolean(),
                        reader.readLong());
            case REJECT -> new Reject(Term.read(reader));
            case FOLLOW -> new Follow(Round.read(reader), reader.readLong(), reader.readVarLong());
            case INSTALL -> new Install(Round.read(reader), reader.readBytes());
            case APPEND ->
                new Append(
                        Round.read(reader),
                        reader.readVarLong(),
                        reader.readLong(),
                        EncodedEntry.decode(reader.readBytes()));
            case BLOCK -> new Block(Round.read(reader), EntryBlock.read(reader));
            case ACKNOWLEDGE -> new Acknowledge(Round.read(reader), reader.readVarLong(), reader.readVarLong());
            case COMMIT -> new Commit(Round.read(reader), reader.readVarLong());
            case FETCH_HISTORY -> new FetchHistory(reader.readVarLong(), reader.readVarLong(), LogOutline.read(reader));
            case HISTORY_START -> new HistoryStart(reader.readVarLong(), reader.readVarLong(), reader.readLong());
            case HISTORY_ENTRY -> new HistoryEntry(EncodedEntry.decode(reader.readBytes()));
            case HISTORY_ABSENT -> new HistoryAbsent(reader.readVarLong());
        };
    }

    /** The first message of a session, and the answer of a node that knows a later entry. */
    record Hello(PartitionEntry entry) implements PeerMessage {
        @Override
        public void write(WireWriter writer) {
            writer.writeEnum(Type.HELLO);
            writer.writeBytes(Json.encode(entry));
        }
    }

    /**
     * Relays the commit position, the sender's health, and the streams whose sources it has just heard from.
     *
     * @param syncNanos the sender's {@link SyncMonitor#getSyncNanos}
     * @param lagNanos the sender's {@link SyncMonitor#getLagNanos}
     * @param silenceNanos the time since the sender's last message from the receiver
     * @param queueNanos the queuing delay of the receiver's last heartbeat on its way to the sender
     */
    record Heartbeat(
            LogPosition committed,
            boolean historyComplete,
            long usableBytes,
            long syncNanos,
            long lagNanos,
            long silenceNanos,
            long queueNanos,
            long wallNanos,
            StreamSet activeStreams)
            implements PeerMessage {
        @Override
        public void write(WireWriter writer) {
            writer.writeEnum(Type.HEARTBEAT);
            committed.write(writer);
            writer.writeBoolean(historyComplete);
            writer.writeLong(usableBytes);
            writer.writeVarLong(syncNanos);
            writer.writeVarLong(lagNanos);
            writer.writeVarLong(silenceNanos);
            writer.writeVarLong(queueNanos);
            writer.writeLong(wallNanos);
            StreamSets.write(writer, activeStreams);
        }
    }

    /** A validated live segment, outside the order of the log. */
    record Offer(long originNanos, EncodedEntry entry) implements PeerMessage {
        @Override
        public void write(WireWriter writer) {
            writer.writeEnum(Type.OFFER);
            writer.writeLong(originNanos);
            writer.writeBytes(entry.bytes());
        }
    }

    /**
     * Starts a round.
     *
     * @param newcomer whether the receiver has just joined and cannot have counted in this epoch
     */
    record Lead(Round round, LogOutline log, long commitIndex, boolean newcomer, long consumerFloor)
            implements PeerMessage {
        @Override
        public void write(WireWriter writer) {
            round.writeHeader(writer, Type.LEAD);
            log.write(writer);
            writer.writeVarLong(commitIndex);
            writer.writeBoolean(newcomer);
            writer.writeLong(consumerFloor);
        }
    }

    /** The receiver of a {@link Lead} has promised a later term. */
    record Reject(Term promisedTerm) implements PeerMessage {
        @Override
        public void write(WireWriter writer) {
            writer.writeEnum(Type.REJECT);
            promisedTerm.write(writer);
        }
    }

    /** The backup's promise is durable, and its log is a synced prefix of the primary's. */
    record Follow(Round round, long incarnation, long lastIndex) implements PeerMessage {
        @Override
        public void write(WireWriter writer) {
            round.writeHeader(writer, Type.FOLLOW);
            writer.writeLong(incarnation);
            writer.writeVarLong(lastIndex);
        }
    }

    /** The committed state, for a backup that lacks committed entries. It answers with another {@link Follow}. */
    record Install(Round round, byte[] state) implements PeerMessage {
        @Override
        public void write(WireWriter writer) {
            round.writeHeader(writer, Type.INSTALL);
            writer.writeBytes(state);
        }
    }

    /** The next entry of the log. */
    record Append(Round round, long index, long originNanos, EncodedEntry entry) implements PeerMessage {
        @Override
        public void write(WireWriter writer) {
            round.writeHeader(writer, Type.APPEND);
            writer.writeVarLong(index);
            writer.writeLong(originNanos);
            writer.writeBytes(entry.bytes());
        }
    }

    /** Entries of a backlog. Blocks may overtake any message, and no {@link Append} follows before all are acknowledged. */
    record Block(Round round, EntryBlock entries) implements PeerMessage {
        @Override
        public void write(WireWriter writer) {
            round.writeHeader(writer, Type.BLOCK);
            entries.write(writer);
        }
    }

    /**
     * The backup has synced the entries up to {@code index}.
     *
     * @param queueNanos by how much the primary's heartbeats had overtaken the last entry or block that arrived
     */
    record Acknowledge(Round round, long index, long queueNanos) implements PeerMessage {
        @Override
        public void write(WireWriter writer) {
            round.writeHeader(writer, Type.ACKNOWLEDGE);
            writer.writeVarLong(index);
            writer.writeVarLong(queueNanos);
        }
    }

    /** Every member has synced the entries up to {@code index}. */
    record Commit(Round round, long index) implements PeerMessage {
        @Override
        public void write(WireWriter writer) {
            round.writeHeader(writer, Type.COMMIT);
            writer.writeVarLong(index);
        }
    }

    /** Asks for the newest entries of the {@code committed} log in {@code [minIndex, endIndex)} that one chunk of the holder has. */
    record FetchHistory(long minIndex, long endIndex, LogOutline committed) implements PeerMessage {
        @Override
        public void write(WireWriter writer) {
            writer.writeEnum(Type.FETCH_HISTORY);
            writer.writeVarLong(minIndex);
            writer.writeVarLong(endIndex);
            committed.write(writer);
        }
    }

    /** Precedes the entries {@code [firstIndex, endIndex)}. */
    record HistoryStart(long firstIndex, long endIndex, long priorRowsEnd) implements PeerMessage {
        @Override
        public void write(WireWriter writer) {
            writer.writeEnum(Type.HISTORY_START);
            writer.writeVarLong(firstIndex);
            writer.writeVarLong(endIndex);
            writer.writeLong(priorRowsEnd);
        }
    }

    /** The next of the requested entries. */
    record HistoryEntry(EncodedEntry entry) implements PeerMessage {
        @Override
        public void write(WireWriter writer) {
            writer.writeEnum(Type.HISTORY_ENTRY);
            writer.writeBytes(entry.bytes());
        }
    }

    /** The holder's disk has none of the requested entries. The retention has passed those before {@code trimmedEndIndex}. */
    record HistoryAbsent(long trimmedEndIndex) implements PeerMessage {
        @Override
        public void write(WireWriter writer) {
            writer.writeEnum(Type.HISTORY_ABSENT);
            writer.writeVarLong(trimmedEndIndex);
        }
    }
}
