package org.australis.ingest.log;

import java.util.List;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchRanges;
import org.australis.core.schema.ClockSkew;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.protocol.source.InputPosition;
import org.australis.protocol.source.Term;
import org.jspecify.annotations.Nullable;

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
     * @param digest the sum of the rows' hashes. Two digests are comparable only if their {@code digestVersion} is equal.
     * @param digestVersion identifies the function of {@link SegmentDigest}. It is 0 if there are no rows.
     * @param schemaVersion the number of columns that the rows have beyond those of {@code CREATE TABLE}; 0 if there are no rows
     * @param inputPosition where the source's input continues after {@code to}, or null if the source has sent none
     */
    record Segment(
            StreamSet streams,
            long from,
            long to,
            boolean abandoned,
            int rowCount,
            long firstRowTime,
            long rowsEnd,
            long digest,
            int digestVersion,
            int schemaVersion,
            @Nullable InputPosition inputPosition)
            implements LogEntry {
        /** The only flag before {@code AILG} 4. A segment without the others has the same bytes in all versions. */
        private static final int ABANDONED_FLAG = 1;

        private static final int VERSIONS_FLAG = 2;
        private static final int INPUT_POSITION_FLAG = 4;

        public Segment {
            if (digestVersion < 0 || schemaVersion < 0 || (rowCount == 0 && (digestVersion | schemaVersion) != 0)) {
                throw new IllegalArgumentException("digestVersion " + digestVersion + " and schemaVersion "
                        + schemaVersion + " are invalid for rowCount " + rowCount);
            }
        }

        /** Creates a segment whose versions are 0, without an input position. */
        public Segment(
                StreamSet streams,
                long from,
                long to,
                boolean abandoned,
                int rowCount,
                long firstRowTime,
                long rowsEnd,
                long digest) {
            this(streams, from, to, abandoned, rowCount, firstRowTime, rowsEnd, digest, 0, 0, null);
        }

        public static Segment describe(StreamSet streams, long from, long to, Batch rows) {
            return describe(streams, from, to, BatchRanges.wrapBatch(rows), 0);
        }

        public static Segment describe(StreamSet streams, long from, long to, BatchRanges ranges, int schemaVersion) {
            return describe(streams, from, to, ranges, schemaVersion, SegmentDigest.CURRENT_VERSION);
        }

        public static Segment describe(
                StreamSet streams, long from, long to, BatchRanges ranges, int schemaVersion, int digestVersion) {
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
                digest += SegmentDigest.computeDigest(rows, digestVersion, schemaVersion);
            }
            return rowCount == 0
                    ? createEmpty(streams, from, to, false)
                    : new Segment(
                            streams,
                            from,
                            to,
                            false,
                            rowCount,
                            firstRowTime,
                            rowsEnd,
                            digest,
                            digestVersion,
                            schemaVersion,
                            null);
        }

        public static Segment createEmpty(StreamSet streams, long from, long to, boolean abandoned) {
            return new Segment(streams, from, to, abandoned, 0, Timestamps.END, Timestamps.BEGINNING, 0);
        }

        Segment withStreams(StreamSet newStreams) {
            return new Segment(
                    newStreams,
                    from,
                    to,
                    abandoned,
                    rowCount,
                    firstRowTime,
                    rowsEnd,
                    digest,
                    digestVersion,
                    schemaVersion,
                    inputPosition);
        }

        private static Segment readFields(WireReader reader) {
            StreamSet streams = StreamSets.read(reader);
            long from = reader.readLong();
            long to = reader.readLong();
            int flags = reader.readByte();
            int rowCount = reader.readVarInt();
            boolean hasRows = rowCount > 0;
            if ((flags & ~(ABANDONED_FLAG | INPUT_POSITION_FLAG | (hasRows ? VERSIONS_FLAG : 0))) != 0) {
                throw reader.createError("flags " + flags + " are invalid for a segment of " + rowCount + " rows");
            }
            boolean hasVersions = (flags & VERSIONS_FLAG) != 0;
            return new Segment(
                    streams,
                    from,
                    to,
                    (flags & ABANDONED_FLAG) != 0,
                    rowCount,
                    hasRows ? reader.readLong() : Timestamps.END,
                    hasRows ? reader.readLong() : Timestamps.BEGINNING,
                    hasRows ? reader.readLong() : 0,
                    hasVersions ? reader.readVarInt() : 0,
                    hasVersions ? reader.readVarInt() : 0,
                    (flags & INPUT_POSITION_FLAG) != 0 ? InputPosition.read(reader) : null);
        }

        /** Returns this segment with {@code newSchemaVersion}, unless it has no rows, and with {@code newInputPosition}. */
        public Segment withAttributes(int newSchemaVersion, @Nullable InputPosition newInputPosition) {
            return new Segment(
                    streams,
                    from,
                    to,
                    abandoned,
                    rowCount,
                    firstRowTime,
                    rowsEnd,
                    digest,
                    digestVersion,
                    rowCount == 0 ? 0 : newSchemaVersion,
                    newInputPosition);
        }

        /** Returns this part of {@code whole} with its schema version, and with its input position if both have the same end. */
        public Segment inheritAttributes(Segment whole) {
            return withAttributes(whole.schemaVersion, to == whole.to ? whole.inputPosition : null);
        }

        /** Returns the heap size of the stream set's bits and of the input position. */
        long estimateVariableBytes() {
            return (long) streams.size() / Byte.SIZE + (inputPosition == null ? 0 : inputPosition.estimateBytes());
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
            boolean hasVersions = digestVersion != 0 || schemaVersion != 0;
            writer.writeByte((abandoned ? ABANDONED_FLAG : 0)
                    | (hasVersions ? VERSIONS_FLAG : 0)
                    | (inputPosition != null ? INPUT_POSITION_FLAG : 0));
            writer.writeVarLong(rowCount);
            if (rowCount > 0) {
                writer.writeLong(firstRowTime);
                writer.writeLong(rowsEnd);
                writer.writeLong(digest);
            }
            if (hasVersions) {
                writer.writeVarLong(digestVersion);
                writer.writeVarLong(schemaVersion);
            }
            if (inputPosition != null) {
                inputPosition.write(writer);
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
