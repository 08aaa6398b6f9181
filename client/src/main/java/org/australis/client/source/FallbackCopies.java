package org.australis.client.source;

import java.util.List;
import org.australis.protocol.source.FallbackReceivers;
import org.australis.protocol.source.MemberMessage;
import org.australis.transport.Endpoint;
import org.australis.transport.session.Service;
import org.jspecify.annotations.Nullable;

/** Sends the live segments of one partition to the first of its {@link FallbackReceivers} that answers, while no readable member does. */
final class FallbackCopies implements MemberConnection.Listener {
    private final Endpoint endpoint;
    private final String table;
    private final String region;
    private List<MemberConnection> candidates = List.of();
    private @Nullable MemberConnection receiver;

    /** On the failure detector's clock. */
    private long lastMemberNanos;

    FallbackCopies(Endpoint endpoint, String table, String region) {
        this.endpoint = endpoint;
        this.table = table;
        this.region = region;
        lastMemberNanos = endpoint.messenger().getObserverNanos();
    }

    /** Opens or closes the sessions, and selects the receiver. */
    void poll(boolean hasReadableMember) {
        long now = endpoint.messenger().getObserverNanos();
        if (hasReadableMember) {
            lastMemberNanos = now;
            close();
        } else if (now - lastMemberNanos > FallbackReceivers.computeSilenceLimit(endpoint.timeouts())
                && candidates.isEmpty()) {
            candidates = FallbackReceivers.listCandidates(endpoint.config(), table, region).stream()
                    .map(node -> new MemberConnection(endpoint, node, Service.FALLBACK_SOURCE, table, region, this))
                    .toList();
        } else if (receiver == null || !receiver.isReadable()) {
            receiver = candidates.stream()
                    .filter(MemberConnection::isReadable)
                    .findFirst()
                    .orElse(null);
        }
    }

    @Nullable
    MemberConnection findReceiver() {
        return receiver;
    }

    void close() {
        List<MemberConnection> closedCandidates = candidates;
        candidates = List.of();
        receiver = null;
        closedCandidates.forEach(MemberConnection::close);
    }

    @Override
    public void onMessage(MemberConnection member, MemberMessage message) {}

    @Override
    public void onWritable() {}

    @Override
    public void onInterruption(MemberConnection member) {}
}
