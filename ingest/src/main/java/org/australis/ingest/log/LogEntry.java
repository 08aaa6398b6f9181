package org.australis.ingest.log;

import java.util.List;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchRanges;
import org.australis.core.batch.RowHash;
import org.australis.core.schema.ClockSkew;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.protocol.source.Term;

/** An entry of the log, without its rows. Streams are named by their index in order of creation. */
public sealed interface LogEntry {
    /** The ordinals are part of the log format. */
    enum Type {
        TERM_START,
        SEGMENT,
        STREAM_CREATION,
        PAUSE_CHANGE,
        FENCE,
        RESTORE,
        RESTORE_TIME_CHANGE
    }

    void write(WireWriter writer);

    static LogEntry read(WireReader reader) {
        return switch (reader.readEnum(Type.values())) {
            case TERM_START -> new TermStart(Term.read(reader));
            case SEGMENT -> Segment.readFields(reader);
            case STREAM_CREATION -> new StreamCreation(reader.readList(StreamCreation::readStream));
            case PAUSE_CHANGE -> new PauseChange(StreamSets.read(reader), reader.readBoolean());
            case FENCE -> new Fence(reader.readVarLong());
            case RESTORE -> new Restore(reader.readLong());
            case RESTORE_TIME_CHANGE -> new RestoreTimeChange(StreamSets.read(reader), reader.readLong());
        };
    }

    /** The first entry of each term. The primary repeats it once every backup has promised the term. */
    record TermStart(Term term) implements LogEntry {
        @Override
        public void write(WireWriter writer) {
            writer.writeEnum(Type.TERM_START);
            term.write(writer);
        }
    }

    /**
     * All rows of some streams in {@code [from, to)}. No two segments of a log overlap for any stream.
     *
     * @param abandoned whether the segment covers a pause, or fills a hole for an operator's pause or close
     * @param firstRowTime the smallest row time, or {@code Timestamps.END} if there are no rows
     * @param rowsEnd the largest row time plus 1, or {@code Timestamps.BEGINNING} if there are no rows
     * @param digest the value of {@code RowHash.computeDigest}
     */
    record Segment(
            StreamSet streams,
            long from,
            long to,
            boolean abandoned,
            int rowCount,
            long firstRowTime,
            long rowsEnd,
            long digest)
            implements LogEntry {
        public static Segment describe(StreamSet streams, long from, long to, Batch rows) {
            return describe(streams, from, to, BatchRanges.wrapBatch(rows));
        }

        public static Segment describe(StreamSet streams, long from, long to, BatchRanges ranges) {
            long firstRowTime = Timestamps.END;
            long rowsEnd = Timestamps.BEGINNING;
            int rowCount = 0;
            long digest = 0;
            for (Batch rows : ranges) {
                for (int row = 0; row < rows.rowCount(); row++) {
                    firstRowTime = Math.min(firstRowTime, rows.times()[row]);
                    rowsEnd = Math.max(rowsEnd, rows.times()[row] + 1);
                }
                rowCount += rows.rowCount();
                digest += RowHash.computeDigest(rows);
            }
            return new Segment(streams, from, to, false, rowCount, firstRowTime, rowsEnd, digest);
        }

        public static Segment createEmpty(StreamSet streams, long from, long to, boolean abandoned) {
            return new Segment(streams, from, to, abandoned, 0, Timestamps.END, Timestamps.BEGINNING, 0);
        }

        private static Segment readFields(WireReader reader) {
            StreamSet streams = StreamSets.read(reader);
            long from = reader.readLong();
            long to = reader.readLong();
            boolean abandoned = reader.readBoolean();
            int rowCount = reader.readVarInt();
            return rowCount == 0
                    ? createEmpty(streams, from, to, abandoned)
                    : new Segment(
                            streams,
                            from,
                            to,
                            abandoned,
                            rowCount,
                            reader.readLong(),
                            reader.readLong(),
                            reader.readLong());
        }

        /** Returns {@code to}, or for a closing segment the end of its rows. */
        public long getFiniteEnd() {
            return to == Timestamps.END ? Math.max(from, rowsEnd) : to;
        }

        public boolean mayHaveRowsIn(long spanFrom, long spanTo) {
            return firstRowTime < spanTo && rowsEnd > spanFrom;
        }

        @Override
        public void write(WireWriter writer) {
            writer.writeEnum(Type.SEGMENT);
            StreamSets.write(writer, streams);
            writer.writeLong(from);
            writer.writeLong(to);
            writer.writeBoolean(abandoned);
            writer.writeVarLong(rowCount);
            if (rowCount > 0) {
                writer.writeLong(firstRowTime);
                writer.writeLong(rowsEnd);
                writer.writeLong(digest);
            }
        }
    }

    /** Adds streams. */
    record StreamCreation(List<TableEntry.Stream> streams) implements LogEntry {
        public static TableEntry.Stream readStream(WireReader reader) {
            return new TableEntry.Stream(
                    reader.readString(),
                    reader.readString(),
                    reader.readString(),
                    reader.readLong(),
                    reader.readVarLong());
        }

        public static void writeStream(WireWriter writer, TableEntry.Stream stream) {
            writer.writeString(stream.name());
            writer.writeString(stream.site());
            writer.writeString(stream.region());
            writer.writeLong(stream.start());
            writer.writeVarLong(stream.membershipVersion());
        }

        @Override
        public void write(WireWriter writer) {
            writer.writeEnum(Type.STREAM_CREATION);
            writer.writeList(streams, StreamCreation::writeStream);
        }
    }

    /** Pauses or resumes streams. Closing needs no entry type: it is a segment that ends at {@code Timestamps.END}. */
    record PauseChange(StreamSet streams, boolean paused) implements LogEntry {
        @Override
        public void write(WireWriter writer) {
            writer.writeEnum(Type.PAUSE_CHANGE);
            StreamSets.write(writer, streams);
            writer.writeBoolean(paused);
        }
    }

    /** The earlier entries are from a backup, so statements, and spans before {@code time}, may be lost. */
    record Restore(long time) implements LogEntry {
        /** Returns the entry for a restore at {@code clockTime}. Lost rows can be ahead of it by the table's clock skew. */
        public static Restore createAt(long clockTime, TableDefinition table) {
            return new Restore(
                    Math.min(ClockSkew.fromTable(table).computeLimit(clockTime), Timestamps.MAX_ROW_TIME + 1));
        }

        @Override
        public void write(WireWriter writer) {
            writer.writeEnum(Type.RESTORE);
            writer.writeLong(time);
        }
    }

    /** Spans of {@code streams} before {@code time} may be lost. {@code Timestamps.BEGINNING} says that none will be sent again. */
    record RestoreTimeChange(StreamSet streams, long time) implements LogEntry {
        @Override
        public void write(WireWriter writer) {
            writer.writeEnum(Type.RESTORE_TIME_CHANGE);
            StreamSets.write(writer, streams);
            writer.writeLong(time);
        }
    }

    /** Limits the stable output of consumers that know the table at an earlier version. */
    record Fence(long membershipVersion) implements LogEntry {
        @Override
        public void write(WireWriter writer) {
            writer.writeEnum(Type.FENCE);
            writer.writeVarLong(membershipVersion);
        }
    }
}
