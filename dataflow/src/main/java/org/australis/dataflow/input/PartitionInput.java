package org.australis.dataflow.input;

import java.util.ArrayList;
import java.util.List;
import org.australis.catalog.metadata.PartitionId;
import org.australis.core.AustralisException;
import org.australis.core.io.Clock;
import org.australis.core.time.Span;
import org.australis.core.time.TimeGrid;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.input.wire.InputMessage;
import org.australis.dataflow.input.wire.InputRequest;
import org.australis.ingest.PartitionView;
import org.australis.ingest.log.StreamSet;
import org.australis.ingest.state.StreamSpan;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;

/** A node's sessions, fetches and buffered rows for one partition. The readers of a {@link TableInput} share it. */
final class PartitionInput implements MemberLink.Listener, Fetcher.Listener, BufferMemory.Owner {
    private final Clock clock;
    private final TimeGrid grid;
    private final PartitionId id;
    private final BufferMemory memory;
    private final Runnable changeListener;
    private final InputBuffer buffer = new InputBuffer();
    private final LiveSpans liveSpans = new LiveSpans(buffer::containsSpan);
    private final MemberLinks links;
    private final FetchPlanner fetches;
    private final List<PartitionReader> readers = new ArrayList<>();
    private final List<InputRequest.CheckpointReport> unsentReports = new ArrayList<>();
    private @Nullable HeldSpans heldSpans;
    private int knownStreamCount;
    private long responsiveNanos;
    private long outageEndNanos = Timestamps.BEGINNING;

    PartitionInput(
            Endpoint endpoint,
            PartitionId id,
            TableStreams table,
            InputDemand demand,
            BufferMemory memory,
            Runnable changeListener) {
        this.id = id;
        clock = endpoint.environment().clock();
        grid = new TimeGrid(endpoint.timeouts().heartbeatIntervalNanos(), 0);
        responsiveNanos = clock.monotonicNanos();
        this.memory = memory;
        this.changeListener = changeListener;
        links = new MemberLinks(endpoint, id, table, demand, this);
        fetches = new FetchPlanner(endpoint, id, table, buffer, links, this);
        applyTable(table);
    }

    PartitionId getId() {
        return id;
    }

    InputBuffer getBuffer() {
        return buffer;
    }

    LiveSpans getLiveSpans() {
        return liveSpans;
    }

    MemberLinks getLinks() {
        return links;
    }

    FetchPlanner getFetches() {
        return fetches;
    }

    List<PartitionReader> getReaders() {
        return readers;
    }

    /** Returns the last poll at which no source had been reachable for longer than members remember live spans, or {@code BEGINNING}. */
    long getOutageEndNanos() {
        return outageEndNanos;
    }

    /** Returns what the members hold, committed or not, that were responsive at the last poll or later. */
    HeldSpans getHeldSpans() {
        if (heldSpans == null) {
            heldSpans = new HeldSpans(
                    links.listResponsiveLinks().stream()
                            .map(link -> link.getSession().getGroups())
                            .toList(),
                    grid);
        }
        return heldSpans;
    }

    void addReader(PartitionReader reader) {
        readers.add(reader);
        links.listLinks().forEach(link -> reader.applySession(link.getSession()));
    }

    void removeReader(PartitionReader reader) {
        readers.remove(reader);
    }

    /** The next poll sends the report, together with those of the other fragments. */
    void addCheckpointReport(InputRequest.CheckpointReport report) {
        unsentReports.add(report);
    }

    void applyTable(TableStreams table) {
        StreamSet addedStreams = new StreamSet();
        for (; knownStreamCount < table.getStreams().size(); knownStreamCount++) {
            addedStreams.set(
                    knownStreamCount,
                    table.getStreams().get(knownStreamCount).region().equals(id.region()));
        }
        buffer.addEmptySpans(StreamSpan.collect(
                addedStreams,
                index -> List.of(new Span(
                        Timestamps.BEGINNING, table.getStreams().get(index).start()))));
        links.applyTable(table);
        fetches.listFetchers().forEach(fetcher -> fetcher.applyTable(table));
        readers.forEach(reader -> reader.getListener().clearResults());
    }

    /** Releases the rows before {@code neededFrom}, and runs the timeouts. See {@link MemberLinks#updateLinks}. */
    void poll(long nowNanos, long neededFrom, long dueFrontier) {
        StreamSet streams = new StreamSet();
        for (PartitionReader reader : readers) {
            streams.or(reader.getStreams());
            reader.getListener().clearResults();
        }
        if (links.listResponsiveLinks().stream()
                .anyMatch(link -> link.getSession().hasResponsiveSource())) {
            responsiveNanos = nowNanos;
        } else if (nowNanos - responsiveNanos > PartitionView.ARRIVAL_HISTORY_NANOS) {
            outageEndNanos = nowNanos;
        }
        liveSpans.removeExpired(nowNanos, neededFrom);
        buffer.compactCoverage();
        heldSpans = null;
        if (!readers.isEmpty()) {
            buffer.removeBlocksBefore(neededFrom).forEach(memory::releaseBlock);
            links.updateLinks(streams, neededFrom, dueFrontier, liveSpans);
        }
        if (!unsentReports.isEmpty()) {
            links.listLinks().forEach(link -> link.sendRequest(new InputRequest.CheckpointReports(unsentReports)));
            unsentReports.clear();
        }
        fetches.listFetchers().forEach(fetcher -> fetcher.checkTimeouts(links::mayRespond));
    }

    void close() {
        links.close();
        fetches.listFetchers().forEach(Fetcher::close);
        buffer.removeBlocksBefore(Timestamps.END).forEach(memory::releaseBlock);
    }

    @Override
    public void onLiveSpan(StreamSpan span, long originNanos, @Nullable RowBlock block, boolean isHistory) {
        if (block != null) {
            addBlock(block, BufferMemory.Source.PUSH);
        } else if (originNanos < outageEndNanos
                && clock.monotonicNanos() - originNanos > links.getDemand().deadlineNanos() * 3 / 4) {
            // No member will push it any more, so a second lane would have to fetch it.
            return;
        }
        for (StreamSpan part : liveSpans.addSpan(span, originNanos, clock.monotonicNanos())) {
            readers.forEach(reader -> reader.reportLiveSpan(part, originNanos, isHistory));
            reportChange();
        }
    }

    @Override
    public void onSessionChange(InputSession session) {
        buffer.clearResults();
        heldSpans = null;
        buffer.addEmptySpans(session.getGroups().stream()
                .filter(group -> !group.activity().expectsInput())
                .map(group -> new StreamSpan(group.streams(), group.rowsEnd(), group.committedFrontier()))
                .toList());
        readers.forEach(reader -> reader.applySession(session));
        reportChange();
    }

    @Override
    public void onFetchedBlock(RowBlock block, boolean isBacklog) {
        addBlock(block, isBacklog ? BufferMemory.Source.BACKLOG_FETCH : BufferMemory.Source.RECENT_FETCH);
    }

    private void addBlock(RowBlock block, BufferMemory.Source source) {
        memory.addBlock(block, this, source);
        buffer.addBlock(block);
        reportChange();
    }

    @Override
    public void onFetchEnd(String nodeName, long time, InputMessage outcome) {
        if (outcome instanceof InputMessage.Trimmed trimmed) {
            fetches.listWaitingReads(time, trimmed.readableFrom())
                    .forEach(read -> read.refusals().addRefusal(nodeName, trimmed));
        } else if (outcome instanceof InputMessage.FetchFailure failure) {
            fetches.listWaitingReads(time, time + 1)
                    .forEach(read -> read.result()
                            .completeExceptionally(
                                    new AustralisException(AustralisException.Code.LIMIT_EXCEEDED, failure.reason())));
        }
        reportChange();
    }

    @Override
    public boolean isAwaited(RowBlock block) {
        return !fetches.listWaitingReads(block.getSpan().from(), block.getSpan().to())
                .isEmpty();
    }

    @Override
    public void evictBlock(RowBlock block) {
        buffer.removeBlock(block);
        readers.forEach(reader -> reader.getListener().clearResults());
    }

    private void reportChange() {
        for (PartitionReader reader : readers) {
            reader.getListener().onChange();
        }
        changeListener.run();
    }
}
