package org.australis.dataflow.deployment;

import org.australis.catalog.metadata.QueryEntry;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.engine.plan.QueryPlan;

/** One partition of one stage of a query. */
public record FragmentId(long queryId, int stage, int partition) {
    public static final String STATE_DIRECTORY = "state";
    public static final String ROOT_DIRECTORY = "fragments";

    /** Returns the directory of the immutable files that the checkpoint lists. */
    public String toStateDirectory() {
        return toDirectory() + "/" + STATE_DIRECTORY;
    }

    public String toDirectory() {
        return ROOT_DIRECTORY + "/" + queryId + "-" + stage + "-" + partition;
    }

    public QueryPlan.StageInput toStep() {
        return new QueryPlan.StageInput(false, stage);
    }

    public boolean isInLastStage(QueryEntry query) {
        return stage == query.stages().size() - 1;
    }

    public void write(WireWriter writer) {
        writer.writeVarLong(queryId);
        writer.writeVarLong(stage);
        writer.writeVarLong(partition);
    }

    public static FragmentId read(WireReader reader) {
        return new FragmentId(reader.readVarLong(), reader.readVarInt(), reader.readVarInt());
    }
}
