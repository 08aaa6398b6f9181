package org.australis.dataflow;

import org.australis.catalog.metadata.QueryEntry;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.engine.plan.QueryPlan;

/** One partition of one stage of a query. */
record FragmentId(long queryId, int stage, int partition) {
    static final String ROOT_DIRECTORY = "fragments";

    String toDirectory() {
        return ROOT_DIRECTORY + "/" + queryId + "-" + stage + "-" + partition;
    }

    QueryPlan.StageInput toStep() {
        return new QueryPlan.StageInput(false, stage);
    }

    boolean isInLastStage(QueryEntry query) {
        return stage == query.stages().size() - 1;
    }

    void write(WireWriter writer) {
        writer.writeVarLong(queryId);
        writer.writeVarLong(stage);
        writer.writeVarLong(partition);
    }

    static FragmentId read(WireReader reader) {
        return new FragmentId(reader.readVarLong(), reader.readVarInt(), reader.readVarInt());
    }
}
