package org.australis.ingest;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.australis.ingest.log.StreamSet;
import org.australis.ingest.state.PartitionState;
import org.australis.ingest.state.StreamSpan;

/** Reads all streams of a view. */
public final class ViewReads {
    private ViewReads() {}

    public static Batch readRows(PartitionView view, long from, long to) {
        return concatenateRows(
                view.prepareRead(createSpan(view, from, to)).get().reversed());
    }

    public static CompletableFuture<Supplier<Batch>> readCommittedRows(PartitionView view, long from, long to) {
        return view.readStreamsAsynchronously(
                        createSpan(view, from, to), true, _ -> true, PartitionView.SegmentConsumer.NONE)
                .thenApply(rows -> () -> concatenateRows(rows.get()));
    }

    /** Returns the smallest time of the fences of versions after {@code membershipVersion}, or END. */
    static long findFenceTime(PartitionView view, long membershipVersion) {
        return view.getFences().stream()
                .filter(fence -> fence.membershipVersion() > membershipVersion)
                .mapToLong(PartitionState.Fence::time)
                .min()
                .orElse(Timestamps.END);
    }

    private static StreamSpan createSpan(PartitionView view, long from, long to) {
        StreamSet streams = new StreamSet();
        streams.set(0, view.getStreams().size());
        return new StreamSpan(streams, from, to);
    }

    private static Batch concatenateRows(List<PartitionView.StreamRows> parts) {
        return Batch.concatenate(
                parts.stream().map(PartitionView.StreamRows::rows).toList());
    }
}
