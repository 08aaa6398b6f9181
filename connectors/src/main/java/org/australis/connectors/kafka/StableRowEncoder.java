package org.australis.connectors.kafka;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.australis.client.json.EventJsonWriter;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.batch.Batch;
import org.australis.core.schema.Schema;
import org.australis.core.value.Values;
import org.australis.core.wire.Json;
import org.australis.protocol.admin.AdminMethods.QueryDescription;

/** One record per stable row: the row's id, and a JSON object of its columns. */
final class StableRowEncoder implements EventEncoder {
    private long frontier;

    /** {@code from} applies if there is no {@code state}. */
    StableRowEncoder(long from, List<byte[]> state) {
        frontier = state.isEmpty() ? from : ByteBuffer.wrap(state.getFirst()).getLong();
    }

    @Override
    public long getResumeTime() {
        return frontier;
    }

    @Override
    public List<Message> encodeEvent(QueryDescription query, QueryEvent event) {
        if (!(event instanceof QueryEvent.Stable stable)) {
            return List.of();
        }
        frontier = stable.to();
        List<String> ids = EventJsonWriter.computeRowIds(query, stable.rows());
        return IntStream.range(0, ids.size())
                .mapToObj(row -> new Message(ids.get(row), encodeRow(query.schema(), stable.rows(), row)))
                .toList();
    }

    @Override
    public StateEntry saveState() {
        return new StateEntry(
                0, ByteBuffer.allocate(Long.BYTES).putLong(frontier).array());
    }

    private static byte[] encodeRow(Schema schema, Batch rows, int row) {
        ObjectNode object = Json.MAPPER.createObjectNode();
        for (int column = 0; column < schema.size(); column++) {
            object.set(
                    schema.getField(column).name(),
                    Values.readJson(rows.getColumn(column), row, schema.getType(column)));
        }
        return Json.encode(object);
    }
}
