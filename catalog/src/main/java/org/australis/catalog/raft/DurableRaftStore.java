package org.australis.catalog.raft;

import static org.australis.catalog.raft.RaftLogCodec.MODELS;

import io.microraft.RaftEndpoint;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.microraft.persistence.RestoredRaftState;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.australis.catalog.CatalogState;
import org.australis.catalog.CompactingLog;
import org.australis.core.io.Storage;
import org.australis.core.storage.FileFormat;
import org.australis.core.storage.FileFormats;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A voter's identity, vote, snapshot and log. MicroRaft expects a flush to block, but a sync is asynchronous here. So no
 * method waits, and every effect that leaves the voter goes through {@link #runWhenDurable}. To any observer, that is a
 * voter with blocking flushes and a slow network.
 */
final class DurableRaftStore implements RaftStore {
    static final String DIRECTORY = "catalog/raft";
    private static final Logger LOG = LoggerFactory.getLogger(DurableRaftStore.class);

    private static final FileFormat FORMAT = FileFormats.RAFT_LOG;

    /** The ordinals are part of the file format. */
    private enum RecordType {
        BASE,
        METADATA,
        APPEND,
        TRUNCATE
    }

    private final CompactingLog log;
    private final NavigableMap<Long, LogEntry> entriesByIndex = new TreeMap<>();
    private final SnapshotChunks incompleteSnapshots = new SnapshotChunks();
    private VoterId id;
    private List<RaftEndpoint> founders = List.of();
    private boolean voting;
    private int term;
    private @Nullable RaftEndpoint votedFor;
    private @Nullable SnapshotChunk snapshot;

    /**
     * Recovers the stored state, or creates an empty one with the identity {@code freshId}. A damaged log counts as
     * empty, so that its identity never votes again. Its files are unchanged until this voter has a group.
     */
    DurableRaftStore(Storage storage, VoterId freshId) {
        log = new CompactingLog(storage, DIRECTORY, FORMAT);
        id = freshId;
        List<byte[]> records = log.recover();
        records.forEach(record -> replayRecord(new WireReader(record)));
        if (records.isEmpty() && describeDamage().isEmpty()) {
            try {
                writeBase();
            } catch (UncheckedIOException exception) {
                // The identity matters only in a group, and setFounders writes it first.
                LOG.warn("voter {} cannot write its state: {}", id, exception.getMessage());
            }
        }
    }

    /** Returns the damage of the stored log, with the path of the file, or empty. */
    String describeDamage() {
        return log.describeDamage();
    }

    VoterId getId() {
        return id;
    }

    /** Returns the initial members of the group, or none if this voter does not know a group yet. */
    List<RaftEndpoint> getFounders() {
        return founders;
    }

    /** Returns the identifier of the group, which is the random incarnation of its first founder. */
    long getCatalogId() {
        return founders.isEmpty() ? 0 : ((VoterId) founders.getFirst()).incarnation();
    }

    boolean isVoting() {
        return voting;
    }

    /**
     * Returns the current term and the last log index. They are never before what a message of this voter has proved,
     * unless its disk has been rolled back or damaged.
     */
    TermAndIndex getProgress() {
        long snapshotIndex = snapshot == null ? 0 : snapshot.getIndex();
        return new TermAndIndex(term, entriesByIndex.isEmpty() ? snapshotIndex : entriesByIndex.lastKey());
    }

    /** Returns the current term and the end of the log. */
    VoteFloor getVoteFloor() {
        if (!entriesByIndex.isEmpty()) {
            LogEntry lastEntry = entriesByIndex.lastEntry().getValue();
            return new VoteFloor(term, new TermAndIndex(lastEntry.getTerm(), lastEntry.getIndex()));
        }
        return new VoteFloor(
                term,
                snapshot == null ? TermAndIndex.INITIAL : new TermAndIndex(snapshot.getTerm(), snapshot.getIndex()));
    }

    /** Enters {@code minTerm} unless the term is later, and votes for itself, so that it grants no vote in that term. */
    void spendVote(int minTerm) {
        term = Math.max(term, minTerm);
        votedFor = id;
        appendRecord(RecordType.METADATA, this::writeMetadata);
    }

    void runWhenDurable(Runnable effect) {
        log.runWhenDurable(effect);
    }

    /** Joins a group: as a voter if this identity is one of its founders, and as a learner otherwise. */
    void setFounders(List<RaftEndpoint> groupFounders) {
        founders = List.copyOf(groupFounders);
        voting = founders.contains(id);
        if (log.isCompactionRequired()) {
            writeBase();
        } else {
            appendRecord(RecordType.METADATA, this::writeMetadata);
        }
    }

    /** Founds a group that continues catalog {@code catalogId} from {@code state}. This voter is its only member. */
    void restoreGroup(long catalogId, CatalogState state) {
        restoreGroup(List.of(id.node()), catalogId, state);
    }

    /** Like the other overload, for a group of {@code voters}. Each of them must get the same arguments. */
    void restoreGroup(List<String> voters, long catalogId, CatalogState state) {
        id = new VoterId(id.node(), catalogId);
        founders = voters.stream()
                .<RaftEndpoint>map(voter -> new VoterId(voter, catalogId))
                .toList();
        voting = true;
        term = 1;
        snapshot = MODELS.createSnapshotChunkBuilder()
                .setIndex(1)
                .setTerm(term)
                .setGroupMembersView(createFoundersView())
                .setOperation(CatalogStateMachine.encodeSnapshot(state))
                .setSnapshotChunkIndex(0)
                .setSnapshotChunkCount(1)
                .build();
        writeBase();
    }

    /** Discards the vote and the log, and takes a new identity in the same group. */
    void resetIdentity(VoterId freshId) {
        id = freshId;
        voting = false;
        term = 0;
        votedFor = null;
        snapshot = null;
        entriesByIndex.clear();
        writeBase();
    }

    /** Returns the state for a new run of MicroRaft, and discards the incomplete snapshots of the previous one. */
    RestoredRaftState createRestoredState() {
        incompleteSnapshots.clear();
        SnapshotEntry snapshotEntry = snapshot == null
                ? null
                : MODELS.createSnapshotEntryBuilder()
                        .setIndex(snapshot.getIndex())
                        .setTerm(snapshot.getTerm())
                        .setGroupMembersView(snapshot.getGroupMembersView())
                        .setSnapshotChunks(SnapshotChunks.splitSnapshot(snapshot))
                        .build();
        return new RestoredRaftState(
                MODELS.createRaftEndpointPersistentStateBuilder()
                        .setLocalEndpoint(id)
                        .setVoting(voting)
                        .build(),
                createFoundersView(),
                MODELS.createRaftTermPersistentStateBuilder()
                        .setTerm(term)
                        .setVotedFor(votedFor)
                        .build(),
                snapshotEntry,
                List.copyOf(entriesByIndex.values()));
    }

    @Override
    public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {
        voting = state.isVoting();
        appendRecord(RecordType.METADATA, this::writeMetadata);
    }

    @Override
    public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {
        // setFounders has stored them.
    }

    @Override
    public void persistAndFlushTerm(RaftTermPersistentState state) {
        term = state.getTerm();
        votedFor = state.getVotedFor();
        appendRecord(RecordType.METADATA, this::writeMetadata);
    }

    @Override
    public void persistLogEntries(List<LogEntry> entries) {
        appendRecord(RecordType.APPEND, writer -> writer.writeList(entries, RaftLogCodec::writeEntry));
        addEntries(entries);
    }

    @Override
    public void persistSnapshotChunk(SnapshotChunk chunk) {
        SnapshotChunk completeSnapshot = incompleteSnapshots.addChunk(chunk);
        if (completeSnapshot == null) {
            return;
        }
        LogEntry lastCoveredEntry = entriesByIndex.get(chunk.getIndex());
        if (lastCoveredEntry != null && lastCoveredEntry.getTerm() == chunk.getTerm()) {
            entriesByIndex.headMap(chunk.getIndex(), true).clear();
        } else {
            entriesByIndex.clear();
        }
        snapshot = completeSnapshot;
        writeBase();
    }

    @Override
    public void truncateLogEntriesFrom(long index) {
        appendRecord(RecordType.TRUNCATE, writer -> writer.writeVarLong(index));
        entriesByIndex.tailMap(index, true).clear();
    }

    @Override
    public void truncateLogEntriesUntil(long index) {
        // persistSnapshotChunk has removed them.
    }

    @Override
    public void deleteSnapshotChunks(long index, int chunkCount) {
        incompleteSnapshots.deleteChunks(index);
    }

    @Override
    public void flush() {
        // runWhenDurable requests the sync.
    }

    /** Writes the whole state. It also repairs the file after a failed write. */
    void writeBase() {
        log.compact(encodeRecord(RecordType.BASE, writer -> {
            writeMetadata(writer);
            RaftLogCodec.writeSnapshot(writer, snapshot);
            writer.writeList(entriesByIndex.values(), RaftLogCodec::writeEntry);
        }));
    }

    private RaftGroupMembersView createFoundersView() {
        return MODELS.createRaftGroupMembersViewBuilder()
                .setLogIndex(0)
                .setMembers(founders)
                .setVotingMembers(founders)
                .build();
    }

    private void replayRecord(WireReader reader) {
        switch (reader.readEnum(RecordType.values())) {
            case BASE -> {
                readMetadata(reader);
                snapshot = RaftLogCodec.readSnapshot(reader, 0, 1);
                addEntries(reader.readList(RaftLogCodec::readEntry));
            }
            case METADATA -> readMetadata(reader);
            case APPEND -> addEntries(reader.readList(RaftLogCodec::readEntry));
            case TRUNCATE -> entriesByIndex.tailMap(reader.readVarLong(), true).clear();
        }
    }

    private void addEntries(List<LogEntry> entries) {
        entries.forEach(entry -> entriesByIndex.put(entry.getIndex(), entry));
    }

    private void writeMetadata(WireWriter writer) {
        VoterId.write(writer, id);
        VoterId.writeList(writer, founders);
        writer.writeBoolean(voting);
        writer.writeInt(term);
        writer.writeBoolean(votedFor != null);
        if (votedFor != null) {
            VoterId.write(writer, votedFor);
        }
    }

    private void readMetadata(WireReader reader) {
        id = VoterId.read(reader);
        founders = VoterId.readList(reader);
        voting = reader.readBoolean();
        term = reader.readInt();
        votedFor = reader.readBoolean() ? VoterId.read(reader) : null;
    }

    private void appendRecord(RecordType type, Consumer<WireWriter> encoder) {
        log.append(encodeRecord(type, encoder));
    }

    private static byte[] encodeRecord(RecordType type, Consumer<WireWriter> encoder) {
        WireWriter writer = new WireWriter();
        writer.writeEnum(type);
        encoder.accept(writer);
        return writer.toByteArray();
    }
}
