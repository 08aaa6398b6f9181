package org.australis.dataflow.replay;

import java.util.List;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.dataflow.input.wire.MessageHeader;
import org.jspecify.annotations.Nullable;

/** A message in the session of one job. Its owner, the node of the heads, closes the session to end or cancel the job. */
sealed interface JobMessage {
    /** The ordinals are part of the wire format. */
    enum Type {
        START,
        CREDIT,
        REFUSAL,
        OUTPUT,
        TASK_FAILURE,
        HEARTBEAT
    }

    void write(WireWriter writer);

    /** Returns null for a type of a later release. */
    static @Nullable JobMessage read(WireReader reader) {
        return switch (MessageHeader.readType(reader, Type.values())) {
            case null -> null;
            case START ->
                new Start(
                        reader.readList(ReplayTask::read),
                        reader.readVarLong(),
                        reader.readBoolean(),
                        reader.readLong());
            case CREDIT -> new Credit(reader.readVarLong());
            case REFUSAL -> new Refusal();
            case OUTPUT ->
                new Output(reader.readVarInt(), ReplaySlice.read(reader), reader.readVarLong(), reader.readVarLong());
            case TASK_FAILURE -> new TaskFailure(reader.readVarInt(), reader.readString());
            case HEARTBEAT -> new Heartbeat(reader.readBoolean());
        };
    }

    /**
     * The owner's first message.
     *
     * @param expectedBytes the memory that the worker reserves for the state and output of the tasks
     * @param isRequired whether the worker must run the job even without that memory
     * @param shareKey of the {@link JobCell} whose other jobs the worker waits for, or {@link #NOT_SHARED}
     */
    record Start(List<ReplayTask> tasks, long expectedBytes, boolean isRequired, long shareKey) implements JobMessage {
        static final long NOT_SHARED = 0;

        @Override
        public void write(WireWriter writer) {
            MessageHeader.writeType(writer, Type.START);
            writer.writeList(tasks, (_, task) -> task.write(writer));
            writer.writeVarLong(expectedBytes);
            writer.writeBoolean(isRequired);
            writer.writeLong(shareKey);
        }
    }

    /** The worker may send a further slice while the total size of those that it has sent is below {@code byteLimit}. */
    record Credit(long byteLimit) implements JobMessage {
        @Override
        public void write(WireWriter writer) {
            MessageHeader.writeType(writer, Type.CREDIT);
            writer.writeVarLong(byteLimit);
        }
    }

    /** The worker lacks the memory for the job, or its catalog is too old, or the unsent output has delayed the jobs of other owners. */
    record Refusal() implements JobMessage {
        @Override
        public void write(WireWriter writer) {
            MessageHeader.writeType(writer, Type.REFUSAL);
        }
    }

    /** The next slice of a task. {@code peakBytes} is the most memory that the tasks have had so far, and {@code inputRowCount} the rows that the job has read. */
    record Output(int taskIndex, ReplaySlice slice, long peakBytes, long inputRowCount) implements JobMessage {
        @Override
        public void write(WireWriter writer) {
            MessageHeader.writeType(writer, Type.OUTPUT);
            writer.writeVarLong(taskIndex);
            slice.write(writer);
            writer.writeVarLong(peakBytes);
            writer.writeVarLong(inputRowCount);
        }
    }

    /** A task has thrown, or has exceeded its share of the job's memory or time. The others continue. */
    record TaskFailure(int taskIndex, String reason) implements JobMessage {
        @Override
        public void write(WireWriter writer) {
            MessageHeader.writeType(writer, Type.TASK_FAILURE);
            writer.writeVarLong(taskIndex);
            writer.writeString(reason);
        }
    }

    /** The job is running, and does not wait for credit. {@code hasAdvanced} is whether it has computed since the last heartbeat. */
    record Heartbeat(boolean hasAdvanced) implements JobMessage {
        @Override
        public void write(WireWriter writer) {
            MessageHeader.writeType(writer, Type.HEARTBEAT);
            writer.writeBoolean(hasAdvanced);
        }
    }
}
