package org.australis.ingest.replication;

import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.PartitionId;
import org.australis.catalog.metadata.TrimLimitEntry;
import org.australis.core.time.Timestamps;
import org.australis.ingest.log.Chunk;
import org.australis.ingest.log.EncodedEntry;
import org.australis.ingest.log.EntryLog;
import org.australis.ingest.log.LogEntry;
import org.australis.ingest.log.LogGap;
import org.australis.ingest.log.LostSegment;
import org.australis.ingest.state.StreamSpan;
import org.australis.ingest.store.DiskSpace;
import org.australis.ingest.store.SegmentRows;
import org.australis.protocol.source.LogOutline;
import org.australis.transport.Endpoint;
import org.australis.transport.session.TrafficClass;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills the gaps of the log from other holders, newest chunk first.
 *
 * <p>Invariant: a gap counts as settled only if the retention has passed it, or if every holder has answered in the
 * current epoch that its disk lacks it. An evicted holder copies nothing, so its answer stays true until it is released.
 */
final class HistoryCopier implements PeerSession.Handler {
    private static final Logger LOG = LoggerFactory.getLogger(HistoryCopier.class);

    /** The subject of the holders' answers, which are void once it changes. */
    private record Request(long epoch, List<LogGap> gaps) {}

    private final Replica replica;
    private final EntryLog log;
    private final String directory;
    private final String temporaryPath;

    /** Those of {@link #triedHolders} that lack every gap of {@link #request}. */
    private final Set<String> holdersWithoutEntry = new HashSet<>();

    private final Set<String> triedHolders = new HashSet<>();
    private @Nullable PeerSession session;
    private @Nullable Chunk chunk;
    private String holder = "";

    private Request request = new Request(0, List.of());

    /** The holder lacks the gaps of {@link #request} after this one. */
    private int gapIndex;

    /** The last request that no holder could serve. */
    private @Nullable Request exhaustedRequest;

    /** The gaps for which {@link #lostSegments} has been read. */
    private List<LogGap> lostGaps = List.of();

    private List<LostSegment> lostSegments = List.of();
    private long retentionStart = Timestamps.BEGINNING;
    private long chunkEndIndex;
    private long deadlineNanos;
    /** The longest wait for a message. One entry can take any time on a slow link, so each expiry doubles it. */
    private long messageTimeoutNanos;

    private boolean storing;
    private boolean closed;

    HistoryCopier(Replica replica, String directory) {
        this.replica = replica;
        log = replica.store.getLog();
        this.directory = directory;
        temporaryPath = directory + "/history.tmp";
        messageTimeoutNanos = replica.timeouts.getStallNanos();
    }

    /** Rows before {@code time} are not needed. */
    void setRetentionStart(long time) {
        retentionStart = time;
    }

    boolean isComplete() {
        Request current = createRequest();
        // The log has a copied chunk before its name is durable.
        return !storing && (current.gaps().isEmpty() || current.equals(exhaustedRequest));
    }

    boolean isStoring() {
        return storing;
    }

    /**
     * Starts to store entries that no holder has, if {@code resend} has exactly their rows, and returns whether it did. One call stores one
     * run of consecutive entries.
     */
    boolean tryRestoreEntries(SegmentRows resend) {
        if (closed || !isComplete() || replica.getDiskSpace() != DiskSpace.AMPLE) {
            return false;
        }
        LogOutline outline = replica.store.getCommitted().getOutline();
        if (!createRequest().gaps().equals(lostGaps)) {
            lostGaps = createRequest().gaps();
            lostSegments = LostSegment.readSegments(replica.endpoint.storage(), directory, lostGaps, outline);
        }
        Chunk run = null;
        for (LostSegment lost : lostSegments) {
            EncodedEntry entry =
                    run == null || lost.index() == run.getEndIndex() ? findEntry(lost.segment(), resend) : null;
            if (entry != null && lost.index() >= replica.getTrimmedEndIndex()) {
                if (run == null) {
                    disconnect();
                    run = Chunk.create(
                            replica.endpoint.storage(), temporaryPath, lost.index(), lost.priorRowsEnd(), outline);
                    chunk = run;
                }
                run.append(entry);
            }
        }
        if (run != null) {
            LOG.info(
                    "A resend has restored the entries {} to {} of {}",
                    run.getFirstIndex(),
                    run.getEndIndex() - 1,
                    replica.getEntry().id());
            storeChunk(run);
        }
        return run != null;
    }

    /** Returns the part of {@code resend} that equals {@code lost}, or null. */
    private @Nullable EncodedEntry findEntry(LogEntry.Segment lost, SegmentRows resend) {
        LogEntry.Segment extent = resend.segment();
        if (extent.from() > lost.firstRowTime()
                || extent.to() < lost.rowsEnd()
                || !extent.streams().intersects(lost.streams())) {
            return null;
        }
        SegmentRows part = resend.cut(
                        new StreamSpan(lost.streams(), lost.from(), lost.to()), replica.store.getColumns())
                .withDigestVersion(lost.digestVersion());
        return part.segment().equals(lost) ? part.encoded() : null;
    }

    /** Starts a transfer if one is needed, or abandons one that has stalled. */
    void poll() {
        if (storing || closed) {
            return;
        }
        for (LogGap gap : log.getGaps()) {
            if (gap.rowsEnd() <= retentionStart && gap.rowsEnd() != Timestamps.BEGINNING) {
                replica.raiseTrimmedEndIndex(gap.endIndex());
            }
        }
        if (createRequest().gaps().isEmpty() || !replica.isMember() || replica.getDiskSpace() != DiskSpace.AMPLE) {
            disconnect();
            // A member may copy the entries before this round could continue.
            triedHolders.clear();
            holdersWithoutEntry.clear();
        } else if (replica.getObserverNanos() >= deadlineNanos) {
            if (session != null && session.isOpen()) {
                messageTimeoutNanos *= 2;
            }
            connectToNextHolder();
        }
    }

    void close() {
        closed = true;
        disconnect();
    }

    @Override
    public void onOpen() {
        deadlineNanos = replica.getObserverNanos() + messageTimeoutNanos;
        gapIndex = request.gaps().size() - 1;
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
        deadlineNanos = replica.getObserverNanos() + messageTimeoutNanos;
        if (message instanceof PeerMessage.HistoryStart start) {
            chunkEndIndex = start.endIndex();
            chunk = Chunk.create(
                    replica.endpoint.storage(),
                    temporaryPath,
                    start.firstIndex(),
                    start.priorRowsEnd(),
                    replica.store.getCommitted().getOutline());
        } else if (message instanceof PeerMessage.HistoryEntry entry && chunk != null) {
            chunk.append(entry.entry());
            if (chunk.getEndIndex() == chunkEndIndex && replica.isMember()) {
                storeChunk(chunk);
            }
        } else if (message instanceof PeerMessage.HistoryAbsent absent) {
            replica.raiseTrimmedEndIndex(absent.trimmedEndIndex());
            gapIndex--;
            requestChunk();
        }
    }

    private Request createRequest() {
        return new Request(
                replica.getEntry().epoch(),
                log.getGaps().stream()
                        .filter(gap -> gap.rowsEnd() > retentionStart && gap.endIndex() > replica.getTrimmedEndIndex())
                        .toList());
    }

    /** Turns to the next holder, after this one has answered that it lacks every gap. */
    private void finishHolder() {
        holdersWithoutEntry.add(holder);
        disconnect();
        if (holdersWithoutEntry.containsAll(listHolders())) {
            recordLoss(request);
        } else {
            deadlineNanos = replica.getObserverNanos()
                    + (triedHolders.containsAll(listHolders()) ? replica.timeouts.getProbeNanos() : 0);
        }
    }

    /** The holders are asked again later, since an operator may restore a file. */
    private void recordLoss(Request unservedRequest) {
        deadlineNanos = replica.getObserverNanos() + replica.timeouts.getRepairNanos();
        if (unservedRequest.equals(exhaustedRequest)) {
            return;
        }
        exhaustedRequest = unservedRequest;
        PartitionId id = replica.getEntry().id();
        for (LogGap gap : unservedRequest.gaps()) {
            if (gap.rowsEnd() > TrimLimitEntry.findLimit(replica.catalog.getSnapshot(), id.table())) {
                LOG.error(
                        "The entries {} to {} of {}, with acknowledged rows before {}, are damaged or missing on every holder: {}",
                        gap.firstIndex(),
                        gap.endIndex() - 1,
                        id,
                        Timestamps.format(gap.rowsEnd()),
                        replica.getEntry().listHolders());
            }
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
                        .thenComparing(
                                node -> !endpoint.config().findRegion(node).equals(endpoint.region())))
                .toList();
    }

    private void connectToNextHolder() {
        disconnect();
        List<String> holders = listHolders();
        if (holders.isEmpty()) {
            recordLoss(createRequest());
            return;
        }
        if (triedHolders.containsAll(holders)) {
            triedHolders.clear();
            // A member may have copied the entries since it answered.
            holdersWithoutEntry.clear();
        }
        holder = holders.stream().filter(triedHolders::add).findFirst().orElseThrow();
        deadlineNanos = replica.getObserverNanos() + replica.timeouts.getStallNanos();
        session = new PeerSession(replica, holder, TrafficClass.BULK, this);
    }

    private void requestChunk() {
        Request current = createRequest();
        if (!current.equals(request)) {
            if (session != null && current.epoch() != request.epoch()) {
                // An evicted holder must know of its eviction before it answers.
                session.send(new PeerMessage.Hello(replica.getEntry()));
            }
            request = current;
            gapIndex = current.gaps().size() - 1;
            holdersWithoutEntry.clear();
        }
        if (request.gaps().isEmpty()) {
            LOG.info("Copied the retained history of {}", replica.getEntry().id());
            disconnect();
            triedHolders.clear();
            deadlineNanos = 0;
            messageTimeoutNanos = replica.timeouts.getStallNanos();
        } else if (gapIndex < 0) {
            finishHolder();
        } else if (session != null) {
            LogGap gap = request.gaps().get(gapIndex);
            session.send(new PeerMessage.FetchHistory(
                    gap.firstIndex(),
                    gap.endIndex(),
                    replica.store.getCommitted().getOutline()));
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
        deadlineNanos = replica.getObserverNanos() + messageTimeoutNanos;
        if (!closed) {
            requestChunk();
        }
    }

    private void disconnect() {
        if (session != null) {
            session.close();
            session = null;
            deadlineNanos = Math.min(deadlineNanos, replica.getObserverNanos() + replica.timeouts.getStallNanos());
        }
        if (chunk != null) {
            chunk.unload();
            chunk = null;
            replica.endpoint.storage().delete(temporaryPath);
        }
    }
}
