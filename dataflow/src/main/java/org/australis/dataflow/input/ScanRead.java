package org.australis.dataflow.input;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.australis.ingest.log.StreamSet;
import org.australis.ingest.state.StreamSpan;
import org.jspecify.annotations.Nullable;

/** One call of {@link ScanReader#read}. It completes once all of its streams are buffered at its start. */
final class ScanRead {
    /** The arguments of a read but its limit, and the {@link BlockFilter#minVersion} of its scan. {@code isPaced} is whether a {@link ReaderCohort} reads. */
    record Request(
            long from,
            StreamSet streams,
            boolean isCommittedOnly,
            boolean isBacklog,
            int maxRowCount,
            boolean isPaced,
            long minVersion) {
        Request withMinVersion(long version) {
            return new Request(from, streams, isCommittedOnly, isBacklog, maxRowCount, isPaced, version);
        }
    }

    private final long from;
    private final long limit;
    private final Request request;
    private final ReaderGroup group;
    private final InputResources resources;
    private final List<PartitionRead> partitionReads = new ArrayList<>();
    private final CompletableFuture<InputRows> result = new CompletableFuture<>();

    /** The partition whose rows the last attempt lacked. */
    private @Nullable PartitionRead blockedRead;

    ScanRead(Request request, long limit, ReaderGroup group, InputResources resources) {
        this.request = request;
        this.limit = limit;
        this.group = group;
        this.resources = resources;
        from = request.from();
    }

    CompletableFuture<InputRows> getResult() {
        return result;
    }

    void addPartition(
            PartitionInput input, Refusals refusals, StreamSet streams, BlockFilter filter, boolean isBacklog) {
        partitionReads.add(
                new PartitionRead(input, refusals, new StreamSpan(streams, from, limit), filter, isBacklog, result));
    }

    /** Tells the partitions what to fetch for this read, and after it. */
    void requestRows() {
        for (PartitionRead read : partitionReads) {
            FetchPlanner fetches = read.input().getFetches();
            if (!result.isDone()) {
                fetches.addWaitingRead(read);
            }
            if (read.isBacklog()) {
                fetches.setReadAhead(read);
            }
        }
    }

    /** Returns whether the read has ended. */
    boolean tryComplete() {
        if (result.isDone() || (blockedRead != null && blockedRead.lacksFirstRows())) {
            return result.isDone();
        }
        InputRows sharedRows = group.findRows(request, limit);
        if (sharedRows != null) {
            result.complete(sharedRows);
            return true;
        }
        StepSizer sizer = new StepSizer(from, request.maxRowCount(), resources.stepGrid(), !request.isPaced());
        long end = limit;
        for (PartitionRead read : partitionReads) {
            InputBuffer buffer = read.input().getBuffer();
            end = sizer.addBlocks(buffer, new StreamSpan(read.span().streams(), from, end), read.filter());
            Gap gap = buffer.findGap(new StreamSpan(read.span().streams(), from, end), read.filter());
            if (!gap.streams().isEmpty()) {
                blockedRead = read;
                return false;
            }
            end = gap.to();
        }
        InputRows rows = collectRows(sizer.findStepEnd(end));
        group.recordRows(request, limit, rows);
        result.complete(rows);
        return true;
    }

    private InputRows collectRows(long to) {
        PartCollector collector = new PartCollector(group.getRejectedStreams());
        for (PartitionRead read : partitionReads) {
            collector.addPartition(read.input()
                    .getBuffer()
                    .listParts(new StreamSpan(read.span().streams(), from, to), read.filter()));
        }
        return collector.createRows(to);
    }
}
