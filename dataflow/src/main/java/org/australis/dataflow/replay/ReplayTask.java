package org.australis.dataflow.replay;

import java.util.List;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.engine.plan.QueryPlan;
import org.jspecify.annotations.Nullable;

/**
 * The part of a job that computes the output of one fragment in {@code [from, to)}. Its input must be committed up to {@code to}, and
 * no stream of a later membership version may have rows before that.
 *
 * @param scans if the task has a stage, the producers of all of its ports, in their order
 * @param stage null if the task's outputs are those of its scans
 */
public record ReplayTask(
        long queryId, List<Scan> scans, @Nullable Stage stage, long from, long to) {
    /** A scan of the plan, which reads the streams of {@code membershipVersion} from {@code start} on, beginning with empty state. */
    public record Scan(int index, long membershipVersion, long start) {}

    /** A stage of the plan, which reads the output of the scans from {@code start} on, beginning with empty state. */
    public record Stage(int index, long start) {}

    /** Returns whether jobs run {@code stage} too, because its warm-up is a small part of a job. It must read only scans. */
    public static boolean includesStage(QueryPlan.Stage stage) {
        return stage.partitionCount() == 1 && stage.lookback() <= ReplayService.BASE_JOB_DURATION / 10;
    }

    void write(WireWriter writer) {
        writer.writeVarLong(queryId);
        writer.writeList(scans, (_, scan) -> {
            writer.writeVarLong(scan.index());
            writer.writeVarLong(scan.membershipVersion());
            writer.writeLong(scan.start());
        });
        writer.writeBoolean(stage != null);
        if (stage != null) {
            writer.writeVarLong(stage.index());
            writer.writeLong(stage.start());
        }
        writer.writeLong(from);
        writer.writeLong(to);
    }

    static ReplayTask read(WireReader reader) {
        return new ReplayTask(
                reader.readVarLong(),
                reader.readList(_ -> new Scan(reader.readVarInt(), reader.readVarLong(), reader.readLong())),
                reader.readBoolean() ? new Stage(reader.readVarInt(), reader.readLong()) : null,
                reader.readLong(),
                reader.readLong());
    }
}
