package org.australis.cluster.catalog.raft;

import io.microraft.MembershipChangeMode;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import java.util.Arrays;
import org.australis.core.AustralisException;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** Encodes log entries and snapshots. An operation is a byte array or a membership change; a snapshot has one chunk. */
final class RaftLogCodec {
    static final RaftModelFactory MODELS = new DefaultRaftModelFactory();

    private RaftLogCodec() {}

    static void writeEntry(WireWriter writer, LogEntry entry) {
        writer.writeVarLong(entry.getIndex());
        writer.writeInt(entry.getTerm());
        if (entry.getOperation() instanceof UpdateRaftGroupMembersOp change) {
            writer.writeBoolean(true);
            VoterId.writeList(writer, change.getMembers());
            VoterId.writeList(writer, change.getVotingMembers());
            VoterId.write(writer, change.getEndpoint());
            writer.writeString(change.getMode().name());
        } else {
            writer.writeBoolean(false);
            writer.writeBytes((byte[]) entry.getOperation());
        }
    }

    static LogEntry readEntry(WireReader reader) {
        return MODELS.createLogEntryBuilder()
                .setIndex(reader.readVarLong())
                .setTerm(reader.readInt())
                .setOperation(reader.readBoolean() ? readMembershipChange(reader) : reader.readBytes())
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

    static @Nullable SnapshotChunk readSnapshot(WireReader reader) {
        if (!reader.readBoolean()) {
            return null;
        }
        return MODELS.createSnapshotChunkBuilder()
                .setIndex(reader.readVarLong())
                .setTerm(reader.readInt())
                .setGroupMembersView(readMembers(reader))
                .setOperation(reader.readBytes())
                .setSnapshotChunkIndex(0)
                .setSnapshotChunkCount(1)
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
