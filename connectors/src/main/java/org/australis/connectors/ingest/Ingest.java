package org.australis.connectors.ingest;

import java.util.List;
import java.util.function.Consumer;
import org.australis.client.AustralisClient;
import org.australis.client.Source;
import org.australis.connectors.input.Input;
import org.australis.connectors.input.InputLayout;
import org.australis.connectors.input.InputReader;
import org.australis.connectors.input.RejectionLog;
import org.australis.connectors.input.StreamAssigner;
import org.australis.core.batch.Batch;
import org.australis.core.schema.TableDefinition;
import org.australis.protocol.admin.AdminMethods.StreamDescription;

/** Sends inputs to one table of a cluster. It keeps trying while the cluster is unavailable. */
public final class Ingest {
    private static final long MAX_UNACKNOWLEDGED_BYTES = 64L << 20;

    private final IngestTarget target;
    private final IngestOptions options;
    private final Consumer<String> messages;

    /** {@code messages} gets progress lines, from any thread. */
    public Ingest(AustralisClient client, String table, IngestOptions options, Consumer<String> messages)
            throws InterruptedException {
        this.options = options;
        this.messages = line -> messages.accept(table + ": " + line);
        target = new IngestTarget(client, table, this.messages);
    }

    /** Returns when every row is acknowledged. Repeating a call with the same input changes nothing. */
    public void sendInputs(List<Input> inputs, RejectionLog rejections) throws InterruptedException {
        InputLayout layout = InputLayout.fromOptions(target.getTable(), options.layoutOptions());
        if (target.getTable().reference()) {
            loadReferenceTable(inputs, layout, rejections);
        } else {
            sendStreams(inputs, layout, rejections);
        }
    }

    public boolean isReferenceTable() {
        return target.getTable().reference();
    }

    private void loadReferenceTable(List<Input> inputs, InputLayout layout, RejectionLog rejections)
            throws InterruptedException {
        TableDefinition table = target.getTable();
        try (InputReader reader = new InputReader(table, layout, inputs, _ -> StreamAssigner.createEmpty(table))) {
            Batch rows = reader.readReferenceRows(rejections);
            target.loadReferenceTable(rows);
            messages.accept("loaded " + rows.rowCount() + " rows");
        }
    }

    private void sendStreams(List<Input> inputs, InputLayout layout, RejectionLog rejections)
            throws InterruptedException {
        List<StreamDescription> streams = target.selectStreams(options.streams());
        StreamAssigner assigner = target.createAssigner(streams);
        try (InputReader reader = new InputReader(target.getTable(), layout, inputs, _ -> assigner);
                Source source = target.openSource(MAX_UNACKNOWLEDGED_BYTES);
                IngestProgress progress = new IngestProgress(messages)) {
            StreamPump pump = new StreamPump(target, options, source, progress);
            for (StreamDescription stream : streams) {
                pump.addStream(stream);
            }
            long rowCount = pump.sendInput(reader, rejections);
            messages.accept("acknowledged " + rowCount + " rows; " + (options.close() ? "closed " : "advanced ")
                    + pump.getStreamCount() + " of the table's " + target.getStreamCount() + " streams");
        }
    }
}
