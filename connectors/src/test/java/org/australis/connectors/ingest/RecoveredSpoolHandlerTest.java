package org.australis.connectors.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.schema.TableDefinition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecoveredSpoolHandlerTest {
    private static final TableDefinition TABLE =
            new TableDefinition("t", Schema.of(new Field("ts", DataType.TIMESTAMP)), false, 0, -1, -1, Map.of());

    @TempDir
    Path directory;

    @Test
    void inputAddsNoLineForARowThatWasStoredBeforeTheSpoolsBoundaryWasKnown() {
        AbandonedRowFile abandonedRows = new AbandonedRowFile(directory, TABLE, ".abandoned.jsonl", _ -> {});
        AbandonedRowFile rejectedRows = new AbandonedRowFile(directory, TABLE, ".rejected.jsonl", _ -> {});
        RecoveredSpoolHandler handler = new RecoveredSpoolHandler(abandonedRows, rejectedRows, _ -> {});
        long[] times = {1, 1, 2};
        Batch rows = new Batch(times.length, times, new Column[] {new Column.Longs(times, null)});

        handler.storeAbandonedRows(rows);
        handler.storeRefusedRows(rows);
        abandonedRows.appendRows(rows, "repeated", this);
        rejectedRows.appendRows(rows, "repeated", this);

        assertThat(directory.resolve("t.abandoned.jsonl")).content().hasLineCount(3);
        assertThat(directory.resolve("t.rejected.jsonl")).content().hasLineCount(3);
    }
}
