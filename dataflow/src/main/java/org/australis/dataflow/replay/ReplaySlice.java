package org.australis.dataflow.replay;

import java.util.List;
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
    public long countRows() {
        return outputs.stream()
                .flatMap(List::stream)
                .mapToLong(EncodedRows::rowCount)
                .sum();
    }

    /** Returns non-empty batches. */
    public List<Batch> decodeOutput(int index) {
        return outputs.get(index).stream().map(EncodedRows::decodeBatch).toList();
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
