package org.australis.dataflow.replay;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.core.batch.Batch;
import org.australis.core.wire.ChunkedBytes;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.dataflow.input.wire.EncodedRows;

/**
 * All output of a {@link ReplayTask} with a result time in {@code [from, to)}. Any thread may use it.
 *
 * @param outputs the rows of the task's stage, or else those of each of its scans
 * @param stageState the checkpoint of the stage's pipeline at {@code to} if the task ends there, and otherwise empty
 */
public record ReplaySlice(
        long from,
        long to,
        List<List<EncodedRows>> outputs,
        long scanErrorCount,
        long stageErrorCount,
        ChunkedBytes stageState) {
    /** Estimates the rows of all outputs in {@code [start, end)}. */
    public long estimateRowCount(long start, long end) {
        return outputs.stream()
                .flatMap(List::stream)
                .filter(rows -> rows.firstRowTime() < end && rows.rowsEnd() > start)
                .mapToLong(rows -> rows.estimateRowCount(start, end))
                .sum();
    }

    /** Returns the rows of one output in {@code [start, end)}, as non-empty batches. */
    public List<Batch> decodeOutput(int index, long start, long end) {
        return outputs.get(index).stream()
                .map(EncodedRows::decodeBatch)
                .map(rows -> start <= from && end >= to ? rows : rows.slice(start, end))
                .filter(rows -> !rows.isEmpty())
                .toList();
    }

    /** Returns this slice together with the one that follows it. */
    ReplaySlice appendSlice(ReplaySlice next) {
        List<List<EncodedRows>> joinedOutputs = IntStream.range(0, outputs.size())
                .mapToObj(index -> Stream.concat(outputs.get(index).stream(), next.outputs.get(index).stream())
                        .toList())
                .toList();
        return new ReplaySlice(
                from,
                next.to,
                joinedOutputs,
                scanErrorCount + next.scanErrorCount,
                stageErrorCount + next.stageErrorCount,
                next.stageState);
    }

    long estimateBytes() {
        return EncodedRows.EMPTY.estimateBufferedBytes()
                + stageState.getSize()
                + outputs.stream()
                        .flatMap(List::stream)
                        .mapToLong(EncodedRows::estimateBufferedBytes)
                        .sum();
    }

    void write(WireWriter writer) {
        writer.writeLong(from);
        writer.writeLong(to);
        writer.writeList(outputs, (_, output) -> writer.writeList(output, (_, rows) -> rows.write(writer)));
        writer.writeVarLong(scanErrorCount);
        writer.writeVarLong(stageErrorCount);
        writer.writeChunks(stageState);
    }

    static ReplaySlice read(WireReader reader) {
        return new ReplaySlice(
                reader.readLong(),
                reader.readLong(),
                reader.readList(_ -> reader.readList(EncodedRows::read)),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readChunks());
    }
}
