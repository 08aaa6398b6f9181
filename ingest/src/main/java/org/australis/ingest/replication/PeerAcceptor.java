package org.australis.ingest.replication;

import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.PartitionId;
import org.australis.core.io.Capacities;
import org.australis.core.io.Futures;
import org.australis.core.wire.WireReader;
import org.australis.ingest.log.EntryLog;
import org.australis.ingest.log.EntryRange;
import org.australis.transport.session.Session;
import org.australis.transport.session.SessionHandler;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Handles a session that another holder has opened: it routes messages to the local copy, and serves history. */
public final class PeerAcceptor implements SessionHandler {
    private static final Logger LOG = LoggerFactory.getLogger(PeerAcceptor.class);

    /** The copies of a node. */
    public interface Directory {
        /** Takes note of an entry, which may create or delete a copy, and returns the latest entry that is known. */
        PartitionEntry learnEntry(PartitionEntry entry);

        @Nullable
        Member findMember(PartitionId id);

        /** Returns whether the disk has a copy, which may not be open. */
        boolean hasCopy(PartitionId id);
    }

    private final Directory directory;
    private final int historyReadBytes;
    private @Nullable PartitionId id;
    private @Nullable Member sessionMember;
    private long nextHistoryIndex;
    private long endHistoryIndex;
    private boolean isReadingHistory;

    public PeerAcceptor(Directory directory, Capacities capacities) {
        historyReadBytes = capacities.getPrefetchBytes();
        this.directory = directory;
    }

    /** {@link PeerMessage#read} copies every byte that it keeps, except for a block, which {@link BlockInbox} copies. */
    @Override
    public boolean borrowsMessages() {
        return true;
    }

    @Override
    public void onMessage(Session session, WireReader reader) {
        PeerMessage message = PeerMessage.read(reader);
        if (message instanceof PeerMessage.Hello hello) {
            id = hello.entry().id();
            PartitionEntry latest = directory.learnEntry(hello.entry());
            if (latest.getGeneration() != hello.entry().getGeneration()) {
                // One of the two nodes has missed a DROP TABLE.
                session.close();
            } else if (latest.supersedes(hello.entry())) {
                session.send(new PeerMessage.Hello(latest)::write);
            }
            return;
        }
        Member member = findMember();
        if (message instanceof PeerMessage.FetchHistory request) {
            startHistory(session, member, request);
        } else if (member != null && (sessionMember == null || sessionMember.equals(member))) {
            sessionMember = member;
            member.handleMessage(session, message);
        } else {
            // This node does not know the table yet, or has reopened its copy. The peer opens a new session.
            session.close();
        }
    }

    @Override
    public void onWritable(Session session) {
        if (isReadingHistory || nextHistoryIndex >= endHistoryIndex || !session.isWritable()) {
            return;
        }
        Member member = findMember();
        if (member == null || member.getStore().getLog().findChunkStart(nextHistoryIndex) == 0) {
            session.close();
            return;
        }
        EntryLog log = member.getStore().getLog();
        EntryRange range = log.findRange(nextHistoryIndex, endHistoryIndex, historyReadBytes);
        nextHistoryIndex = range.endIndex();
        isReadingHistory = true;
        log.readEntries(range)
                .thenAccept(entries -> {
                    isReadingHistory = false;
                    entries.forEach(entry -> session.send(new PeerMessage.HistoryEntry(entry)::write));
                    onWritable(session);
                })
                .exceptionally(error -> {
                    LOG.warn(
                            "Cannot send the history of {}: {}",
                            id,
                            Futures.unwrapError(error).getMessage());
                    session.close();
                    return null;
                })
                .isDone();
    }

    private void startHistory(Session session, @Nullable Member member, PeerMessage.FetchHistory request) {
        if (member == null ? id == null || directory.hasCopy(id) : member.isStoringHistory()) {
            // This node cannot tell yet what its disk has. The peer asks again.
            session.close();
            return;
        }
        if (member == null) {
            session.send(new PeerMessage.HistoryAbsent(0)::write);
            return;
        }
        EntryLog log = member.getStore().getLog();
        long commonIndex = member.getStore().getLogged().getOutline().findCommonIndex(request.committed());
        long endIndex = log.findHeldEnd(Math.min(request.endIndex(), commonIndex + 1));
        if (endIndex <= request.minIndex()) {
            session.send(new PeerMessage.HistoryAbsent(member.getTrimmedEndIndex())::write);
            return;
        }
        nextHistoryIndex = Math.max(log.findChunkStart(endIndex - 1), request.minIndex());
        endHistoryIndex = endIndex;
        session.send(
                new PeerMessage.HistoryStart(nextHistoryIndex, endIndex, log.computePriorRowsEnd(nextHistoryIndex))
                        ::write);
        onWritable(session);
    }

    private @Nullable Member findMember() {
        return id == null ? null : directory.findMember(id);
    }
}
