package org.australis.catalog.raft;

import io.microraft.RaftEndpoint;
import java.util.List;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/**
 * What a voter tells another about itself, once a second and after each change of identity or group.
 *
 * @param founders the initial members of the sender's group, or none
 * @param hasLostLog whether the sender has no group, but a damaged log or a catalog copy shows that one has existed
 * @param copyVersion the version of the sender's catalog copy
 * @param voting false while the sender is a learner or has no group
 * @param restored whether the sender has an {@linkplain VoterRestores unresolved restore}
 * @param voteFloor the sender's term and the end of its log
 * @param barrierRequestId not 0 if the sender asks the leader for a barrier
 * @param barriers the barriers that the sender has committed
 * @param members the committed members that the sender knows, as of the log index {@code membersIndex}
 */
record VoterHello(
        VoterId id,
        List<RaftEndpoint> founders,
        boolean hasLostLog,
        long copyVersion,
        boolean voting,
        boolean restored,
        VoteFloor voteFloor,
        long barrierRequestId,
        List<RecoveryBarriers.Barrier> barriers,
        long membersIndex,
        List<RaftEndpoint> members) {
    static VoterHello read(WireReader reader) {
        return new VoterHello(
                VoterId.read(reader),
                VoterId.readList(reader),
                reader.readBoolean(),
                reader.readVarLong(),
                reader.readBoolean(),
                reader.readBoolean(),
                VoteFloor.read(reader),
                reader.readLong(),
                reader.readList(RecoveryBarriers.Barrier::read),
                reader.readVarLong(),
                VoterId.readList(reader));
    }

    void write(WireWriter writer) {
        VoterId.write(writer, id);
        VoterId.writeList(writer, founders);
        writer.writeBoolean(hasLostLog);
        writer.writeVarLong(copyVersion);
        writer.writeBoolean(voting);
        writer.writeBoolean(restored);
        voteFloor.write(writer);
        writer.writeLong(barrierRequestId);
        writer.writeList(barriers, RecoveryBarriers.Barrier::write);
        writer.writeVarLong(membersIndex);
        VoterId.writeList(writer, members);
    }
}
