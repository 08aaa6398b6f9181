package org.australis.dataflow;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchCodec;
import org.australis.core.io.Futures;
import org.australis.core.io.Scheduler;
import org.australis.dataflow.stage.StableState;
import org.australis.protocol.RpcMethod;
import org.jspecify.annotations.Nullable;

/**
 * Where a materialized view's log has the current row of one key. It only tells a reader what to read, and the log's own limits decide
 * what it may see.
 *
 * @param time the last result time of the key before {@code cursor}, or {@code Timestamps.BEGINNING} if it has none
 * @param cursor that of the replica's stable state
 */
public record LastUpdate(long time, long cursor) {
    public static final RpcMethod<Request, LastUpdate> FIND_LAST_UPDATE =
            new RpcMethod<>("find_last_update", Request.class, LastUpdate.class);

    /** {@code key} is one row of the key columns, in the encoding of {@link BatchCodec}. */
    public record Request(long queryId, int stage, byte[] key) {}

    /** Fails with UNAVAILABLE if {@code replica} is null, or has no usable state. */
    static CompletableFuture<LastUpdate> findUpdate(
            @Nullable StageReplica replica, Request request, Scheduler scheduler) {
        CompletableFuture<LastUpdate> result = new CompletableFuture<>();
        Consumer<@Nullable StableState> reader = state -> {
            ToLongFunction<Batch> index =
                    state == null ? null : state.getPipeline().forkUpdateIndex();
            if (state == null || index == null) {
                result.completeExceptionally(new AustralisException(
                        AustralisException.Code.UNAVAILABLE, "this node has no index of query " + request.queryId()));
                return;
            }
            long cursor = state.getCursor();
            Futures.addCallbacks(
                    scheduler.offload(
                            () -> new LastUpdate(index.applyAsLong(BatchCodec.decode(request.key())), cursor)),
                    result::complete,
                    result::completeExceptionally);
        };
        if (replica == null) {
            reader.accept(null);
        } else {
            replica.getCapturer().readStableState(reader);
        }
        return result;
    }
}
