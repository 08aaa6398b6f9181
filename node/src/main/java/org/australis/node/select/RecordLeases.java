package org.australis.node.select;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.australis.core.io.Futures;
import org.australis.core.io.Scheduler;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.AdminMethods;
import org.australis.protocol.admin.AdminMethods.RecordLease;
import org.australis.protocol.admin.ClusterStatus.FragmentStatus;
import org.australis.transport.Endpoint;

/** Keeps retention from trimming some replicas of a record until it is closed. Only the event loop may call it. */
public final class RecordLeases {
    private final Endpoint endpoint;
    private final List<FragmentStatus> replicas;
    private final long readerId;
    private final Scheduler.Timer timer;

    RecordLeases(Endpoint endpoint, List<FragmentStatus> replicas) {
        this.endpoint = endpoint;
        this.replicas = replicas;
        readerId = endpoint.environment().random().nextLong();
        timer = endpoint.scheduler().scheduleRepeatedly(RecordLease.RENEWAL_PERIOD_NANOS, () -> {
            var _ = renewLeases();
        });
    }

    /** Completes when each replica has answered or failed. */
    public CompletableFuture<List<Boolean>> renewLeases() {
        return sendLeases(Timestamps.BEGINNING);
    }

    public void close() {
        timer.cancel();
        var _ = sendLeases(Timestamps.END);
    }

    private CompletableFuture<List<Boolean>> sendLeases(long from) {
        return Futures.collectAll(replicas.stream()
                .map(replica -> endpoint.rpc()
                        .call(
                                replica.node(),
                                AdminMethods.LEASE_RECORD,
                                new RecordLease(replica.queryId(), readerId, from),
                                RecordLease.RENEWAL_PERIOD_NANOS)
                        .exceptionally(_ -> false))
                .toList());
    }
}
