package org.australis.dataflow.chain;

import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/** One partition of one stage of a plan. */
public record PlanFragment(int stage, int partition) implements Comparable<PlanFragment> {
    /** Its replicas are the heads, unless none of them is reachable. */
    public static final PlanFragment FIRST = new PlanFragment(0, 0);

    @Override
    public int compareTo(PlanFragment other) {
        return stage == other.stage ? Integer.compare(partition, other.partition) : Integer.compare(stage, other.stage);
    }

    void write(WireWriter writer) {
        writer.writeVarLong(stage);
        writer.writeVarLong(partition);
    }

    static PlanFragment read(WireReader reader) {
        return new PlanFragment(reader.readVarInt(), reader.readVarInt());
    }
}
