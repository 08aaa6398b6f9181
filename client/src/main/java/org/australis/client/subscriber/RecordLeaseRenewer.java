package org.australis.client.subscriber;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.AdminMethods;
import org.australis.protocol.admin.AdminMethods.QueryDescription;
import org.australis.protocol.admin.AdminMethods.QueryVersions;
import org.australis.protocol.admin.AdminMethods.RecordLease;
import org.australis.transport.Endpoint;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the replicas of a record how far a subscription has read, also while it is paused and has no session to them. */
final class RecordLeaseRenewer {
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

    /** The later versions are leased too, since their retention deletes the earlier ones. */
    void renewIfDue(QueryVersions versions, long position) {
        if (endpoint.monotonicNanos() >= nextRenewalNanos) {
            nextRenewalNanos = endpoint.monotonicNanos() + RecordLease.RENEWAL_PERIOD_NANOS;
            leasedVersions = versions.versions().stream()
                    .filter(version -> versions.findSpan(version).to() > position)
                    .toList();
            sendLeases(position);
        }
    }

    void releaseLeases() {
        sendLeases(Timestamps.END);
    }

    private void sendLeases(long position) {
        for (QueryDescription version : leasedVersions) {
            if (!idsWithoutRetention.contains(version.id())) {
                version.outputNodes()
                        .forEach(node -> sendLease(node, new RecordLease(version.id(), readerId, position)));
            }
        }
    }

    private void sendLease(String node, RecordLease lease) {
        Futures.addCallbacks(
                endpoint.rpc().call(node, AdminMethods.LEASE_RECORD, lease, RecordLease.RENEWAL_PERIOD_NANOS),
                hasRetention -> {
                    if (!hasRetention) {
                        idsWithoutRetention.add(lease.queryId());
                    }
                },
                error -> LOG.debug("Cannot renew {} at {}: {}", lease, node, error.getMessage()));
    }
}
