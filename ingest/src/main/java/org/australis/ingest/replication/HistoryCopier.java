package org.australis.ingest.replication;

import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.core.time.Timestamps;
import org.australis.ingest.log.Chunk;
import org.australis.ingest.log.EntryLog;
import org.australis.ingest.store.DiskSpace;
import org.australis.transport.Endpoint;
import org.australis.transport.session.TrafficClass;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fills the gap below the contiguous part of the log from other holders, newest chunk first. */
final class HistoryCopier implements PeerSession.Handler {
    private static final Logger LOG = LoggerFactory.getLogger(HistoryCopier.class);

    private final Replica replica;
    private final EntryLog log;
    private final String temporaryPath;
    private final Set<String> holdersWithoutEntry = new HashSet<>();
    private final Set<String> triedHolders = new HashSet<>();
    private @Nullable PeerSession session;
    private @Nullable Chunk chunk;
    private String holder = "";

    /** The contiguous start below which entries are being requested. */
    private long endIndex;
    /** The contiguous start below which no holder has anything. */
    private long exhaustedIndex;

    private long retentionStart = Timestamps.BEGINNING;
    private long deadlineNanos;
    private boolean storing;
    private boolean closed;

    HistoryCopier(Replica replica, String directory) {
        this.replica = replica;
        log = replica.store.getLog();
        temporaryPath = directory + "/history.tmp";
    }

    /** Rows before {@code time} are not needed. */
    void setRetentionStart(long time) {
        retentionStart = time;
    }

    boolean isComplete() {
        return log.getRetainedFrom() <= retentionStart || log.getContiguousStart() == exhaustedIndex;
    }

    /** Starts a transfer if one is needed, or abandons one that has stalled. */
    void poll() {
        if (storing || closed) {
            return;
        }
        if (isComplete() || !replica.isMember() || replica.getDiskSpace() != DiskSpace.AMPLE) {
            disconnect();
        } else if (replica.getObserverNanos() >= deadlineNanos) {
            connectToNextHolder();
        }
    }

    void close() {
        closed = true;
        disconnect();
    }

    @Override
    public void onOpen() {
        requestChunk();
    }

    @Override
    public void onClose() {
        disconnect();
    }

    @Override
    public void onMessage(PeerMessage message) {
        try {
            handleMessage(message);
        } catch (UncheckedIOException exception) {
            LOG.warn("Cannot store the history of {}: {}", replica.getEntry().id(), exception.getMessage());
            disconnect();
        }
    }

    private void handleMessage(PeerMessage message) {
        deadlineNanos = replica.getObserverNanos() + replica.timeouts.getStallNanos();
        if (message instanceof PeerMessage.HistoryStart start) {
            chunk = Chunk.create(replica.endpoint.storage(), temporaryPath, start.firstIndex(), start.priorRowsEnd());
        } else if (message instanceof PeerMessage.HistoryEntry entry && chunk != null) {
            chunk.append(entry.entry());
            if (chunk.getEndIndex() == endIndex) {
                storeChunk(chunk);
            }
        } else if (message instanceof PeerMessage.HistoryAbsent absent) {
            holdersWithoutEntry.add(holder);
            if (absent.trimmed() || holdersWithoutEntry.containsAll(listHolders())) {
                exhaustedIndex = endIndex;
            }
            disconnect();
            deadlineNanos = replica.getObserverNanos()
                    + (triedHolders.containsAll(listHolders()) ? replica.timeouts.getProbeNanos() : 0);
        }
    }

    /** Returns the other holders: responsive ones first, then members, then those of this region. */
    private List<String> listHolders() {
        Endpoint endpoint = replica.endpoint;
        PartitionEntry entry = replica.getEntry();
        return entry.listHolders().stream()
                .filter(node -> !node.equals(endpoint.name()))
                .sorted(Comparator.<String, Boolean>comparing(
                                node -> !endpoint.messenger().isResponsive(node))
                        .thenComparing(node -> !entry.members().contains(node))
                        .thenComparing(node ->
                                !endpoint.config().getNode(node).region().equals(endpoint.region())))
                .toList();
    }

    private void connectToNextHolder() {
        disconnect();
        List<String> holders = listHolders();
        if (holders.isEmpty()) {
            exhaustedIndex = log.getContiguousStart();
            return;
        }
        if (triedHolders.containsAll(holders)) {
            triedHolders.clear();
        }
        holder = holders.stream().filter(triedHolders::add).findFirst().orElseThrow();
        deadlineNanos = replica.getObserverNanos() + replica.timeouts.getStallNanos();
        session = new PeerSession(replica, holder, TrafficClass.BULK, this);
    }

    private void requestChunk() {
        if (endIndex != log.getContiguousStart()) {
            endIndex = log.getContiguousStart();
            holdersWithoutEntry.clear();
        }
        if (session != null) {
            session.send(new PeerMessage.FetchHistory(
                    log.getGapStart(), replica.store.getCommitted().getOutline().getPosition(endIndex - 1)));
        }
    }

    private void storeChunk(Chunk completeChunk) {
        completeChunk.seal();
        storing = true;
        completeChunk.sync(() -> {
            if (!closed) {
                log.adoptChunk(completeChunk, this::finishChunk);
            }
        });
        completeChunk.unload();
        chunk = null;
    }

    private void finishChunk() {
        storing = false;
        deadlineNanos = replica.getObserverNanos() + replica.timeouts.getStallNanos();
        if (closed) {
            return;
        }
        if (isComplete()) {
            LOG.info("Copied the retained history of {}", replica.getEntry().id());
            disconnect();
            triedHolders.clear();
            deadlineNanos = 0;
        } else {
            requestChunk();
        }
    }

    private void disconnect() {
        if (session != null) {
            session.close();
            session = null;
        }
        if (chunk != null) {
            chunk.unload();
            chunk = null;
            replica.endpoint.storage().delete(temporaryPath);
        }
    }
}
