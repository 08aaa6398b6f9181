package org.australis.client.subscriber;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.australis.core.AustralisException;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.AdminMethods;
import org.australis.protocol.admin.AdminMethods.QueryDescription;
import org.australis.protocol.admin.AdminMethods.QueryVersions;
import org.australis.protocol.admin.AdminMethods.RecordLease;
import org.australis.transport.Endpoint;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the replicas of a record how far a subscription's consumer has read, also while it is paused and has no session to them. */
public final class RecordLeaseRenewer {
    private static final Logger LOG = LoggerFactory.getLogger(RecordLeaseRenewer.class);

    private final Endpoint endpoint;
    private final long readerId;
    private final Set<Long> idsWithoutRetention = new HashSet<>();
    private List<QueryDescription> leasedVersions = List.of();
    private long nextRenewalNanos = Long.MIN_VALUE;

    RecordLeaseRenewer(Endpoint endpoint, long readerId) {
        this.endpoint = endpoint;
        this.readerId = readerId;
    }

    /**
     * Renews the lease of a reader that has no subscription in this process, or releases it if {@code cursor} is at
     * {@code Timestamps.END}. The future fails with UNAVAILABLE if no replica answers.
     */
    public static CompletableFuture<Void> renewOnce(
            Endpoint endpoint, long readerId, QueryVersions versions, RecordCursor cursor) {
        QueryDescription latest = versions.versions().getLast();
        if (cursor.firstId() != RecordCursor.ANY_QUERY && cursor.firstId() != latest.firstId()) {
            throw new AustralisException(
                    versions.mayBeStale() ? AustralisException.Code.UNAVAILABLE : AustralisException.Code.CONFLICT,
                    "query " + latest.name() + " has first_id " + latest.firstId() + ", not " + cursor.firstId());
        }
        RecordLeaseRenewer renewer = new RecordLeaseRenewer(endpoint, readerId);
        renewer.selectVersions(versions, cursor.from());
        return Futures.collectAll(renewer.sendLeases(cursor.from())).thenAccept(outcomes -> {
            if (!outcomes.contains(true)) {
                throw new AustralisException(
                        AustralisException.Code.UNAVAILABLE, "no replica of query " + latest.name() + " answers");
            }
        });
    }

    void renewIfDue(QueryVersions versions, LongSupplier positionSupplier) {
        if (endpoint.monotonicNanos() >= nextRenewalNanos) {
            nextRenewalNanos = endpoint.monotonicNanos() + RecordLease.RENEWAL_PERIOD_NANOS;
            long position = positionSupplier.getAsLong();
            selectVersions(versions, position);
            sendLeases(position);
        }
    }

    /** Leaves the leases at {@code position} until they expire, or releases them if it is {@code Timestamps.END}. */
    void sendFinalLeases(long position) {
        sendLeases(position);
    }

    boolean mayHaveRetention(long queryId) {
        return !idsWithoutRetention.contains(queryId);
    }

    /** The later versions are leased too, since their retention deletes the earlier ones. */
    private void selectVersions(QueryVersions versions, long position) {
        leasedVersions = versions.versions().stream()
                .filter(version ->
                        position == Timestamps.END || versions.findSpan(version).to() > position)
                .toList();
    }

    /** Each future tells whether a replica has answered. */
    private List<CompletableFuture<Boolean>> sendLeases(long position) {
        return leasedVersions.stream()
                .filter(version -> mayHaveRetention(version.id()))
                .flatMap(version -> version.outputNodes().stream()
                        .map(node -> sendLease(node, new RecordLease(version.id(), readerId, position))))
                .toList();
    }

    private CompletableFuture<Boolean> sendLease(String node, RecordLease lease) {
        return endpoint.rpc()
                .call(node, AdminMethods.LEASE_RECORD, lease, RecordLease.RENEWAL_PERIOD_NANOS)
                .handle((hasRetention, error) -> {
                    if (error != null) {
                        LOG.debug("Cannot renew {} at {}: {}", lease, node, error.getMessage());
                    } else if (!hasRetention) {
                        idsWithoutRetention.add(lease.queryId());
                    }
                    return error == null;
                });
    }
}
