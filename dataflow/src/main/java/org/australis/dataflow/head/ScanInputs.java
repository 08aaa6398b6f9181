package org.australis.dataflow.head;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.australis.catalog.metadata.QueryStreams;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.dataflow.input.InputCoverage;
import org.australis.dataflow.input.InputProvider;
import org.australis.dataflow.input.InputRows;
import org.australis.dataflow.input.ScanReader;
import org.australis.engine.plan.QueryPlan;
import org.australis.ingest.log.StreamSet;
import org.australis.protocol.feed.MissingInput;
import org.australis.protocol.feed.MissingInputs;
import org.jspecify.annotations.Nullable;

/** The readers of a head's scans at one membership version, with their streams in one {@link StreamIndex}. */
final class ScanInputs {

    private final QueryStreams streams;
    private final List<ScanReader> readers = new ArrayList<>();

    /** The versions of a temporal join produce no output by themselves, so they start no deadline and end no stall. */
    private final BitSet versionPorts = new BitSet();

    private final StreamIndex index;

    /** By port, the time before which the lanes need no rows. It is empty unless {@link #limitHistory} has been called. */
    private List<Long> historyStarts = List.of();

    /** By port, the largest {@link ScanReader#findReadableFrom} since {@link #limitHistory}. */
    private final long[] trimmedEnds;

    /** {@code listener} gets the indexes of {@link #getIndex}. */
    ScanInputs(InputProvider provider, DeployedQuery query, List<Integer> scansByPort, ScanReader.Listener listener) {
        streams = query.getStreams();
        trimmedEnds = new long[scansByPort.size()];
        Arrays.fill(trimmedEnds, Timestamps.BEGINNING);
        for (int scan : scansByPort) {
            int port = readers.size();
            versionPorts.set(port, query.getEntry().plan().readsVersions(new QueryPlan.StageInput(true, scan)));
            readers.add(provider.openReader(query, scan, new ScanReader.Listener() {
                @Override
                public void onLiveSpan(StreamSet tableStreams, long from, long to, long originNanos) {
                    if (!versionPorts.get(port)) {
                        listener.onLiveSpan(
                                getIndex().addOtherPorts(getIndex().convertFromTable(port, tableStreams)),
                                from,
                                to,
                                originNanos);
                    }
                    listener.onChange();
                }

                @Override
                public void onChange() {
                    listener.onChange();
                }
            }));
        }
        index = new StreamIndex(
                query, scansByPort, readers.stream().map(ScanReader::getStreams).toList());
    }

    QueryStreams getStreams() {
        return streams;
    }

    StreamIndex getIndex() {
        return index;
    }

    /** Returns the reader of each port. */
    List<ScanReader> getReaders() {
        return readers;
    }

    /** Returns the time before which all known streams are committed, and no unknown one can have rows. */
    long findCommittedFrontier() {
        long frontier = index.getFirstStreams().isEmpty() ? Timestamps.END : Timestamps.BEGINNING;
        for (ScanReader reader : readers) {
            frontier = Math.min(frontier, reader.getStableFrontier());
        }
        return frontier;
    }

    /**
     * Returns the end of the results if only versions remain unclosed, and otherwise {@code Timestamps.END}. Versions can be sent far
     * ahead, and the next event stream could not start before the stable output.
     */
    long findClosedEventLimit(QueryPlan plan) {
        long rowsEnd = Timestamps.BEGINNING;
        boolean hasOpenVersions = false;
        for (int port = 0; port < readers.size() && !versionPorts.isEmpty(); port++) {
            if (versionPorts.get(port)) {
                hasOpenVersions |= readers.get(port).getStableFrontier() != Timestamps.END;
            } else {
                rowsEnd = Math.max(rowsEnd, readers.get(port).findClosedRowsEnd());
            }
        }
        return hasOpenVersions ? plan.computeResultEnd(rowsEnd) : Timestamps.END;
    }

    /** Makes {@link #findCoverage} ignore each port before its entry of {@code starts}, and report trimmed input as unavailable. */
    void limitHistory(List<Long> starts) {
        historyStarts = starts;
    }

    /** Makes {@link #findCoverage} report the input before {@code time} as unavailable, except for the versions of a temporal join. */
    void excludeEventsBefore(long time) {
        limitHistory(Collections.nCopies(readers.size(), Timestamps.BEGINNING));
        Arrays.setAll(trimmedEnds, port -> versionPorts.get(port) ? Timestamps.BEGINNING : time);
    }

    List<Long> getHistoryStarts() {
        return historyStarts;
    }

    private InputCoverage findPortCoverage(int port, long from, long limit) {
        ScanReader reader = readers.get(port);
        if (!historyStarts.isEmpty()) {
            trimmedEnds[port] = Math.max(trimmedEnds[port], reader.findReadableFrom());
            if (from < historyStarts.get(port)) {
                return new InputCoverage(
                        Math.min(limit, historyStarts.get(port)), reader.getStreams(), StreamSet.EMPTY);
            }
            if (from < trimmedEnds[port]) {
                return new InputCoverage(Math.min(limit, trimmedEnds[port]), StreamSet.EMPTY, StreamSet.EMPTY);
            }
        }
        return reader.findCoverage(from, limit);
    }

    /** See {@link LaneInput#findCoverage}. */
    LaneInput.Coverage findCoverage(long from, long limit) {
        long to = limit;
        StreamSet unbuffered = StreamSet.EMPTY;
        StreamSet unavailable = index.getFirstStreams();
        for (int port = 0; port < readers.size(); port++) {
            ScanReader reader = readers.get(port);
            InputCoverage coverage = findPortCoverage(port, from, to);
            to = coverage.to();
            StreamSet lacking = StreamSet.subtractSet(reader.getStreams(), coverage.buffered());
            unbuffered = StreamSet.uniteSets(unbuffered, index.convertFromTable(port, lacking));
            unavailable = StreamSet.uniteSets(
                    unavailable, index.convertFromTable(port, StreamSet.subtractSet(lacking, coverage.fetchable())));
            for (Map.Entry<String, Long> stableLimit : reader.getStableLimits().entrySet()) {
                if (stableLimit.getValue() > from) {
                    to = Math.min(to, stableLimit.getValue());
                } else {
                    unavailable = StreamSet.uniteSets(unavailable, index.getUnknownStreams(port, stableLimit.getKey()));
                }
            }
        }
        // Output that has a stream in one scan of a table and lacks it in another is the result over no input.
        return new LaneInput.Coverage(
                to,
                index.addOtherPorts(StreamSet.uniteSets(unbuffered, unavailable)),
                index.addOtherPorts(unavailable));
    }

    /** Returns the start of each added site that only a member's catalog lists, if a step up to {@code limit} lacks unknown streams. */
    Map<StreamIndex.Site, Long> findUnreadSites(StreamSet absentStreams, long limit) {
        if (!index.hasUnknownStreams(absentStreams)) {
            return Map.of();
        }
        Map<StreamIndex.Site, Long> startsBySite = new LinkedHashMap<>();
        for (int port = 0; port < readers.size(); port++) {
            for (TableEntry.Stream stream : readers.get(port).listUnreadStreams()) {
                if (stream.start() < limit) {
                    startsBySite.merge(
                            index.createSite(port, stream.region(), stream.getSiteOrName()), stream.start(), Math::min);
                }
            }
        }
        return startsBySite;
    }

    /** See {@link ScanReader#findNewestOriginNanos}. */
    long findNewestOriginNanos() {
        long originNanos = Long.MIN_VALUE;
        for (int port = versionPorts.nextClearBit(0);
                port < readers.size();
                port = versionPorts.nextClearBit(port + 1)) {
            originNanos = Math.max(originNanos, readers.get(port).findNewestOriginNanos());
        }
        return originNanos;
    }

    /** Returns the streams that are not committed up to {@code time}. */
    StreamSet findUncommittedStreams(long time) {
        StreamSet uncommitted = StreamSet.EMPTY;
        for (int port = 0; port < readers.size(); port++) {
            uncommitted = StreamSet.uniteSets(
                    uncommitted, index.convertFromTable(port, readers.get(port).findUncommittedStreams(time)));
        }
        return uncommitted;
    }

    /**
     * Reads the rows of {@code plan} as {@link ScanReader#read} does. Cancelling the future cancels the fetches.
     *
     * @param operators each of their scans is read from its own cursor on
     */
    CompletableFuture<StepInput> readRows(
            StepPlan plan,
            LaneOperators operators,
            boolean isCommittedOnly,
            boolean isBacklog,
            Map<Integer, InputRows> producerRows) {
        int maxRowCount = operators.getProgram().getStage().stepRowCount();
        Map<Integer, CompletableFuture<InputRows>> readsByPort = new TreeMap<>();
        producerRows.forEach((port, rows) -> readsByPort.put(port, CompletableFuture.completedFuture(rows)));
        for (int port = 0; port < readers.size(); port++) {
            ScanReader reader = readers.get(port);
            long from = Math.max(plan.from(), operators.getScanCursor(port));
            if (from < plan.limit()) {
                readsByPort.put(
                        port,
                        reader.read(
                                from,
                                plan.limit(),
                                StreamSet.subtractSet(
                                        reader.getStreams(), index.convertToTable(port, plan.absentStreams())),
                                isCommittedOnly,
                                isBacklog,
                                Math.ceilDiv(maxRowCount, readers.size())));
            }
        }
        CompletableFuture<StepInput> result = Futures.collectAll(List.copyOf(readsByPort.values()))
                .thenApply(reads -> {
                    Map<Integer, InputRows> rowsByPort = new TreeMap<>();
                    readsByPort.forEach((port, read) -> rowsByPort.put(port, read.resultNow()));
                    return new StepInput(
                            plan.from(),
                            reads.stream().mapToLong(InputRows::to).reduce(plan.limit(), Math::min),
                            rowsByPort);
                });
        if (!result.isDone()) {
            Futures.addCallbacks(result, _ -> {}, _ -> readsByPort.values().forEach(read -> read.cancel(false)));
        }
        return result;
    }

    /** Returns whether a scan can still get rows that start a deadline. */
    boolean hasOpenEventScan() {
        return IntStream.range(0, readers.size()).anyMatch(this::isOpenEventScan)
                || !index.getFirstStreams().isEmpty();
    }

    private boolean isOpenEventScan(int port) {
        return !versionPorts.get(port) && readers.get(port).getStableFrontier() != Timestamps.END;
    }

    /** Returns why no input arrives, an empty list if some does, or null while that is not known. */
    @Nullable
    List<MissingInput> findStallCause(long since) {
        return findStallCause(since, readers.size());
    }

    /** Like {@link #findStallCause(long)} for the first {@code portCount} ports, or for all if those have no open event scan. */
    @Nullable
    List<MissingInput> findStallCause(long since, int portCount) {
        int endPort = IntStream.range(0, portCount).anyMatch(this::isOpenEventScan) ? portCount : readers.size();
        boolean isKnown = true;
        List<MissingInput> causes = new ArrayList<>();
        for (int port = 0; port < endPort; port++) {
            if (isOpenEventScan(port)) {
                List<MissingInput> cause = readers.get(port).findStallCause();
                if (cause == null) {
                    isKnown = false;
                } else if (cause.isEmpty()) {
                    return cause;
                } else {
                    causes.addAll(cause);
                }
            }
        }
        index.getFirstStreams().stream()
                .mapToObj(index::findSite)
                .forEach(site -> causes.add(
                        new MissingInput(MissingInput.Cause.ABSENT, site.table(), "", List.of(), "", since)));
        return isKnown ? MissingInputs.merge(causes) : null;
    }

    /** See {@link ScanReader#releaseRowsBefore}. */
    void releaseRowsBefore(long time) {
        for (ScanReader reader : readers) {
            reader.releaseRowsBefore(time);
        }
    }

    void close() {
        readers.forEach(ScanReader::close);
    }
}
