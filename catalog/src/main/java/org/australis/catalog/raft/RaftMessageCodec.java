package org.australis.catalog.raft;

import static org.australis.catalog.raft.RaftLogCodec.MODELS;

import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.InstallSnapshotResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import org.australis.catalog.TransactionPart;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/** Encodes MicroRaft's messages. Leadership transfer is not used, so its message has no encoding. */
final class RaftMessageCodec {
    static final String GROUP_ID = "catalog";

    /** The limit of a message's entries or snapshot chunk: 52 ms at 20 Mbit/s, against a leader timeout of 1 s. */
    static final int MAX_PAYLOAD_BYTES = 2 * TransactionPart.MAX_BYTES;

    private static final int MAX_SNAPSHOT_CHUNK_COUNT = Integer.MAX_VALUE / MAX_PAYLOAD_BYTES;

    /** The ordinals are part of the wire format. */
    private enum Type {
        APPEND_REQUEST,
        APPEND_SUCCESS,
        APPEND_FAILURE,
        SNAPSHOT_REQUEST,
        SNAPSHOT_RESPONSE,
        PRE_VOTE_REQUEST,
        PRE_VOTE_RESPONSE,
        VOTE_REQUEST,
        VOTE_RESPONSE
    }

    private RaftMessageCodec() {}

    static void write(WireWriter writer, RaftMessage message) {
        VoterId.write(writer, message.getSender());
        writer.writeInt(message.getTerm());
        switch (message) {
            case AppendEntriesRequest request -> {
                writeFields(
                        writer,
                        Type.APPEND_REQUEST,
                        request.getPreviousLogTerm(),
                        request.getPreviousLogIndex(),
                        request.getCommitIndex(),
                        request.getQuerySequenceNumber(),
                        request.getFlowControlSequenceNumber());
                writer.writeList(request.getLogEntries(), RaftLogCodec::writeEntry);
            }
            case AppendEntriesSuccessResponse response ->
                writeFields(
                        writer,
                        Type.APPEND_SUCCESS,
                        response.getLastLogIndex(),
                        response.getQuerySequenceNumber(),
                        response.getFlowControlSequenceNumber());
            case AppendEntriesFailureResponse response ->
                writeFields(
                        writer,
                        Type.APPEND_FAILURE,
                        response.getExpectedNextIndex(),
                        response.getQuerySequenceNumber(),
                        response.getFlowControlSequenceNumber());
            case InstallSnapshotRequest request -> {
                writeFields(
                        writer,
                        Type.SNAPSHOT_REQUEST,
                        request.getSnapshotTerm(),
                        request.getSnapshotIndex(),
                        request.getQuerySequenceNumber(),
                        request.getFlowControlSequenceNumber());
                writer.writeBoolean(request.isSenderLeader());
                SnapshotChunk chunk = request.getSnapshotChunk();
                writer.writeVarLong(request.getTotalSnapshotChunkCount());
                writer.writeVarLong(chunk == null ? 0 : chunk.getSnapshotChunkIndex());
                RaftLogCodec.writeSnapshot(writer, chunk);
                VoterId.writeList(writer, request.getSnapshottedMembers());
                RaftLogCodec.writeMembers(writer, request.getGroupMembersView());
            }
            case InstallSnapshotResponse response ->
                writeFields(
                        writer,
                        Type.SNAPSHOT_RESPONSE,
                        response.getSnapshotIndex(),
                        response.getRequestedSnapshotChunkIndex(),
                        response.getQuerySequenceNumber(),
                        response.getFlowControlSequenceNumber());
            case PreVoteRequest request ->
                writeFields(writer, Type.PRE_VOTE_REQUEST, request.getLastLogTerm(), request.getLastLogIndex());
            case PreVoteResponse response -> {
                writeFields(writer, Type.PRE_VOTE_RESPONSE);
                writer.writeBoolean(response.isGranted());
            }
            case VoteRequest request -> {
                writeFields(writer, Type.VOTE_REQUEST, request.getLastLogTerm(), request.getLastLogIndex());
                writer.writeBoolean(request.isSticky());
            }
            case VoteResponse response -> {
                writeFields(writer, Type.VOTE_RESPONSE);
                writer.writeBoolean(response.isGranted());
            }
            default ->
                throw new IllegalArgumentException(
                        "no encoding for " + message.getClass().getName());
        }
    }

    static RaftMessage read(WireReader reader) {
        VoterId sender = VoterId.read(reader);
        int term = reader.readInt();
        return switch (reader.readEnum(Type.values())) {
            case APPEND_REQUEST ->
                MODELS.createAppendEntriesRequestBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setPreviousLogTerm(reader.readVarInt())
                        .setPreviousLogIndex(reader.readVarLong())
                        .setCommitIndex(reader.readVarLong())
                        .setQuerySequenceNumber(reader.readVarLong())
                        .setFlowControlSequenceNumber(reader.readVarLong())
                        .setLogEntries(reader.readList(RaftLogCodec::readEntry))
                        .build();
            case APPEND_SUCCESS ->
                MODELS.createAppendEntriesSuccessResponseBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogIndex(reader.readVarLong())
                        .setQuerySequenceNumber(reader.readVarLong())
                        .setFlowControlSequenceNumber(reader.readVarLong())
                        .build();
            case APPEND_FAILURE ->
                MODELS.createAppendEntriesFailureResponseBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setExpectedNextIndex(reader.readVarLong())
                        .setQuerySequenceNumber(reader.readVarLong())
                        .setFlowControlSequenceNumber(reader.readVarLong())
                        .build();
            case SNAPSHOT_REQUEST -> readSnapshotRequest(reader, sender, term);
            case SNAPSHOT_RESPONSE ->
                MODELS.createInstallSnapshotResponseBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setSnapshotIndex(reader.readVarLong())
                        .setRequestedSnapshotChunkIndex(reader.readVarInt())
                        .setQuerySequenceNumber(reader.readVarLong())
                        .setFlowControlSequenceNumber(reader.readVarLong())
                        .build();
            case PRE_VOTE_REQUEST ->
                MODELS.createPreVoteRequestBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogTerm(reader.readVarInt())
                        .setLastLogIndex(reader.readVarLong())
                        .build();
            case PRE_VOTE_RESPONSE ->
                MODELS.createPreVoteResponseBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setGranted(reader.readBoolean())
                        .build();
            case VOTE_REQUEST ->
                MODELS.createVoteRequestBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogTerm(reader.readVarInt())
                        .setLastLogIndex(reader.readVarLong())
                        .setSticky(reader.readBoolean())
                        .build();
            case VOTE_RESPONSE ->
                MODELS.createVoteResponseBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setGranted(reader.readBoolean())
                        .build();
        };
    }

    private static InstallSnapshotRequest readSnapshotRequest(WireReader reader, VoterId sender, int term) {
        InstallSnapshotRequest.InstallSnapshotRequestBuilder builder = MODELS.createInstallSnapshotRequestBuilder()
                .setGroupId(GROUP_ID)
                .setSender(sender)
                .setTerm(term)
                .setSnapshotTerm(reader.readVarInt())
                .setSnapshotIndex(reader.readVarLong())
                .setQuerySequenceNumber(reader.readVarLong())
                .setFlowControlSequenceNumber(reader.readVarLong())
                .setSenderLeader(reader.readBoolean());
        int chunkCount = reader.readCount(MAX_SNAPSHOT_CHUNK_COUNT);
        int chunkIndex = reader.readCount(chunkCount);
        return builder.setTotalSnapshotChunkCount(chunkCount)
                .setSnapshotChunk(RaftLogCodec.readSnapshot(reader, chunkIndex, chunkCount))
                .setSnapshottedMembers(VoterId.readList(reader))
                .setGroupMembersView(RaftLogCodec.readMembers(reader))
                .build();
    }

    private static void writeFields(WireWriter writer, Type type, long... fields) {
        writer.writeEnum(type);
        for (long field : fields) {
            writer.writeVarLong(field);
        }
    }
}
