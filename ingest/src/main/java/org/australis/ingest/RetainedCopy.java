package org.australis.ingest;

import java.util.List;
import java.util.function.BooleanSupplier;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.PartitionId;
import org.australis.ingest.log.LogGap;
import org.australis.ingest.replication.CopyState;
import org.australis.ingest.replication.Member;
import org.australis.ingest.state.PartitionState;
import org.australis.protocol.source.LogOutline;
import org.australis.protocol.source.LogPosition;

/** A node's copy of a partition, which is not trimmed until {@link #resumeTrimming}. A backup reads its files. Use it on the event loop. */
public final class RetainedCopy {
    private final HostedPartition partition;
    private final Member member;
    private final String nodeName;
    private final BooleanSupplier isOpen;

    RetainedCopy(HostedPartition partition, String nodeName, BooleanSupplier isOpen) {
        this.nodeName = nodeName;
        this.partition = partition;
        this.isOpen = isOpen;
        member = partition.getMember();
        partition.getTrimBlockers().add(this);
    }

    /** Returns a directory in which a node finds a restored copy. */
    public static String formatRestoredDirectory(PartitionId id) {
        return CopyDirectories.getParent(id) + "/restored";
    }

    /** Returns whether a copy needs the file at {@code relativePath} in its directory. */
    public static boolean isDurableFile(String relativePath) {
        return !relativePath.startsWith("offers/");
    }

    public PartitionEntry getEntry() {
        return member.getEntry();
    }

    public String getDirectory() {
        return partition.getDirectory();
    }

    /** Returns whether the files have every retained entry that the replica sets up to {@link #getEntry} have committed. */
    public boolean isComplete() {
        boolean hasKeptItsLog = getEntry().listReplicaSets().stream()
                        .allMatch(set -> set.members().contains(nodeName))
                && member.getCopyState() == CopyState.CURRENT
                && member.isHistoryComplete();
        return isOpen.getAsBoolean()
                && (member.isCurrent() || hasKeptItsLog)
                && member.getStore().getUnrepairedFiles().isEmpty();
    }

    public long getRetainedFrom() {
        return member.getStore().getView().getRetainedFrom();
    }

    /** Returns the entries that the log lacks, including the trimmed ones. */
    public List<LogGap> getGaps() {
        return member.getStore().getLog().getGaps();
    }

    public LogPosition getLastPosition() {
        return member.getStore().getLogged().getLastPosition();
    }

    public LogPosition getCommittedPosition() {
        return member.getStore().getCommitted().getLastPosition();
    }

    public LogOutline getOutline() {
        return member.getStore().getLogged().getOutline();
    }

    public boolean isLogged(LogPosition position) {
        return isOpen.getAsBoolean()
                && member.getStore().getLogged().getOutline().contains(position);
    }

    public boolean isCommitted(LogPosition position) {
        return member.getStore().getCommitted().getOutline().contains(position);
    }

    /** Returns the membership version of the last logged fence, or 0. */
    public long getFenceVersion() {
        List<PartitionState.Fence> fences = member.getStore().getLogged().getFences();
        return fences.isEmpty() ? 0 : fences.getLast().membershipVersion();
    }

    public List<String> listPausedStreams() {
        return member.getStore().getLogged().getStreams().stream()
                .filter(stream -> stream.getState() == StreamState.PAUSED)
                .map(stream -> stream.getDefinition().name())
                .toList();
    }

    /** Idempotent. */
    public void resumeTrimming() {
        partition.getTrimBlockers().remove(this);
    }
}
