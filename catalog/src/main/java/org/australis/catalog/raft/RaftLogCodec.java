package org.australis.catalog.raft;

import io.microraft.MembershipChangeMode;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import java.util.Arrays;
import org.australis.catalog.TransactionPart;
import org.australis.core.AustralisException;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** Encodes log entries and snapshots.  */
final class RaftLogCodec {
    static final RaftModelFactory MODELS = new DefaultRaftModelFactory();

    /** The ordinals are part of the file format. */
    private enum OperationType {
        /** Empty, or a request id and a whole transaction from format 3. */
        BYTES,
        MEMBERSHIP_CHANGE,
        TRANSACTION_PART
    }

    private RaftLogCodec() {}

    static int getPayloadBytes(LogEntry entry) {
        return switch (entry.getOperation()) {
            case TransactionPart part -> part.bytes().length;
            case byte[] bytes -> bytes.length;
            default -> 0;
        };
    }

    static void writeEntry(WireWriter writer, LogEntry entry) {
        writer.writeVarLong(entry.getIndex());
        writer.writeInt(entry.getTerm());
        if (entry.getOperation() instanceof UpdateRaftGroupMembersOp change) {
            writer.writeEnum(OperationType.MEMBERSHIP_CHANGE);
            VoterId.writeList(writer, change.getMembers());
            VoterId.writeList(writer, change.getVotingMembers());
            VoterId.write(writer, change.getEndpoint());
            writer.writeString(change.getMode().name());
        } else if (entry.getOperation() instanceof TransactionPart part) {
            writer.writeEnum(OperationType.TRANSACTION_PART);
            TransactionPart.write(writer, part);
        } else {
            writer.writeEnum(OperationType.BYTES);
            writer.writeBytes((byte[]) entry.getOperation());
        }
    }

    static LogEntry readEntry(WireReader reader) {
        return MODELS.createLogEntryBuilder()
                .setIndex(reader.readVarLong())
                .setTerm(reader.readInt())
                .setOperation(
                        switch (reader.readEnum(OperationType.values())) {
                            case BYTES -> reader.readBytes();
                            case MEMBERSHIP_CHANGE -> readMembershipChange(reader);
                            case TRANSACTION_PART -> TransactionPart.read(reader);
                        })
                .build();
    }

    static void writeMembers(WireWriter writer, RaftGroupMembersView members) {
        writer.writeVarLong(members.getLogIndex());
        VoterId.writeList(writer, members.getMembers());
        VoterId.writeList(writer, members.getVotingMembers());
    }

    static RaftGroupMembersView readMembers(WireReader reader) {
        return MODELS.createRaftGroupMembersViewBuilder()
                .setLogIndex(reader.readVarLong())
                .setMembers(VoterId.readList(reader))
                .setVotingMembers(VoterId.readList(reader))
                .build();
    }

    static void writeSnapshot(WireWriter writer, @Nullable SnapshotChunk chunk) {
        writer.writeBoolean(chunk != null);
        if (chunk != null) {
            writer.writeVarLong(chunk.getIndex());
            writer.writeInt(chunk.getTerm());
            writeMembers(writer, chunk.getGroupMembersView());
            writer.writeBytes((byte[]) chunk.getOperation());
        }
    }

    static @Nullable SnapshotChunk readSnapshot(WireReader reader, int chunkIndex, int chunkCount) {
        if (!reader.readBoolean()) {
            return null;
        }
        return MODELS.createSnapshotChunkBuilder()
                .setIndex(reader.readVarLong())
                .setTerm(reader.readInt())
                .setGroupMembersView(readMembers(reader))
                .setOperation(reader.readBytes())
                .setSnapshotChunkIndex(chunkIndex)
                .setSnapshotChunkCount(chunkCount)
                .build();
    }

    private static MembershipChangeMode parseMode(String name) {
        return Arrays.stream(MembershipChangeMode.values())
                .filter(mode -> mode.name().equals(name))
                .findFirst()
                .orElseThrow(() -> AustralisException.corrupt("unknown membership change mode '" + name + "'"));
    }

    private static Object readMembershipChange(WireReader reader) {
        return MODELS.createUpdateRaftGroupMembersOpBuilder()
                .setMembers(VoterId.readList(reader))
                .setVotingMembers(VoterId.readList(reader))
                .setEndpoint(VoterId.read(reader))
                .setMode(parseMode(reader.readString()))
                .build();
    }
}
