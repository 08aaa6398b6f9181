package org.australis.dataflow.input;

import java.util.ArrayList;
import java.util.List;
import org.australis.catalog.metadata.PartitionId;
import org.australis.core.io.Clock;
import org.australis.dataflow.input.wire.InputRequest;
import org.australis.ingest.log.StreamSet;
import org.australis.ingest.state.StreamSpan;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;

/** Fetches what the reads of one partition lack. Waiting reads are served in order, and then the latest read of backlog is continued. */
final class FetchPlanner {
    /** One fetch has the streams of at most this many consecutive gaps. */
    private static final int MAX_JOINED_GAP_COUNT = 32;

    private record WaitingRead(PartitionRead read, long startNanos) {}

    private final Clock clock;
    private final PartitionId partition;
    private final InputBuffer buffer;
    private final MemberLinks links;
    private final Fetcher recentFetcher;
    private final Fetcher backlogFetcher;
    private final List<WaitingRead> waitingReads = new ArrayList<>();
    private @Nullable PartitionRead readAhead;

    FetchPlanner(
            Endpoint endpoint,
            PartitionId partition,
            TableStreams table,
            InputBuffer buffer,
            MemberLinks links,
            Fetcher.Listener listener) {
        clock = endpoint.environment().clock();
        this.partition = partition;
        this.buffer = buffer;
        this.links = links;
        recentFetcher = new Fetcher(endpoint, table, false, listener);
        backlogFetcher = new Fetcher(endpoint, table, true, listener);
    }

    List<Fetcher> listFetchers() {
        return List.of(recentFetcher, backlogFetcher);
    }

    void addWaitingRead(PartitionRead read) {
        waitingReads.add(new WaitingRead(read, clock.monotonicNanos()));
    }

    void setReadAhead(PartitionRead read) {
        readAhead = read;
    }

    /** Returns the unfinished reads that start in {@code [from, to)}. */
    List<PartitionRead> listWaitingReads(long from, long to) {
        List<PartitionRead> reads = new ArrayList<>();
        for (WaitingRead waiting : waitingReads) {
            long start = waiting.read().span().from();
            if (start >= from && start < to && !waiting.read().result().isDone()) {
                reads.add(waiting.read());
            }
        }
        return reads;
    }

    void startFetches(InputDemand demand, long maxBytes) {
        SelectionVersion version = demand.version();
        waitingReads.removeIf(waiting -> waiting.read().result().isDone());
        for (WaitingRead waiting : waitingReads) {
            PartitionRead read = waiting.read();
            StreamSpan span = read.span();
            if (getFetcher(read).isIdle()
                    && !(clock.monotonicNanos() - waiting.startNanos()
                                    < demand.computeFetchDelayNanos(
                                            read.filter().isCommittedOnly())
                            && isAheadOfMainMember(read))
                    && read.lacksFirstRows()) {
                fetchGap(read, span.from(), version, maxBytes);
            }
        }
        if (readAhead != null && backlogFetcher.isIdle()) {
            StreamSpan span = readAhead.span();
            Gap gap = buffer.findGap(span, readAhead.filter());
            long gapStart = gap.streams().isEmpty() ? gap.to() : span.from();
            if (gapStart < span.to() && countBufferedBytes(readAhead, gapStart) < maxBytes) {
                fetchGap(readAhead, gapStart, version, maxBytes);
            }
            readAhead = null;
        }
    }

    /** Returns whether the main member has yet to push or commit the start of a read, which would make a fetch unnecessary. */
    private boolean isAheadOfMainMember(PartitionRead read) {
        MemberLink main = links.findResponsiveMain();
        return main != null
                && !read.isBacklog()
                && !StreamSet.isSubset(
                        read.span().streams(),
                        findHeldStreams(main, read, read.span().from()));
    }

    private static StreamSet findHeldStreams(MemberLink link, PartitionRead read, long time) {
        return link.getSession()
                .findStreams(group ->
                        read.filter().isCommittedOnly() ? group.committedFrontier() > time : group.holdsTime(time));
    }

    private long countBufferedBytes(PartitionRead read, long to) {
        return buffer
                .listBlocks(new StreamSpan(read.span().streams(), read.span().from(), to), read.filter())
                .stream()
                .mapToLong(block -> block.getRows().estimateBufferedBytes())
                .sum();
    }

    private Fetcher getFetcher(PartitionRead read) {
        return read.isBacklog() ? backlogFetcher : recentFetcher;
    }

    /**
     * Asks the first member that has some of the streams that {@code read} lacks at {@code from}. The fetch does not end with the
     * gap, since the blocks after an evicted one are usually evicted before the answer arrives.
     */
    private void fetchGap(PartitionRead read, long from, SelectionVersion version, long maxBytes) {
        Fetcher fetcher = getFetcher(read);
        boolean isCommittedOnly = read.filter().isCommittedOnly();
        List<Gap> gaps = listConsecutiveGaps(read, from);
        for (MemberLink link : fetcher.orderLinks(links.listResponsiveLinks())) {
            StreamSet heldStreams = findHeldStreams(link, read, from);
            if (heldStreams.intersects(gaps.getFirst().streams())) {
                heldStreams.and(gaps.stream().map(Gap::streams).reduce(new StreamSet(), StreamSet::uniteSets));
                StreamSpan span = new StreamSpan(
                        link.getSession().getMapping().toMemberIndexes(heldStreams),
                        from,
                        read.span().to());
                if (fetcher.hasFailed(link.getNodeName())) {
                    links.startSearch();
                }
                fetcher.startFetch(
                        link.getNodeName(),
                        new InputRequest.Fetch(
                                partition, version.selection(), span, maxBytes, !isCommittedOnly, read.isBacklog()),
                        version);
                return;
            }
        }
        if (!links.listResponsiveLinks().isEmpty()) {
            links.startSearch();
        }
    }

    private List<Gap> listConsecutiveGaps(PartitionRead read, long from) {
        List<Gap> gaps = new ArrayList<>();
        for (long cursor = from;
                cursor < read.span().to() && gaps.size() < MAX_JOINED_GAP_COUNT;
                cursor = gaps.getLast().to()) {
            Gap gap = buffer.findGap(
                    new StreamSpan(read.span().streams(), cursor, read.span().to()), read.filter());
            if (gap.streams().isEmpty()) {
                break;
            }
            gaps.add(gap);
        }
        return gaps;
    }
}
