package org.australis.transport.session;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Answers the {@link RelayRequester}s of other processes with the targets that this node hears from directly. A request is kept for 1 s,
 * since a target may send only rare heartbeats. Times are those of the {@link ObserverClock}.
 */
final class RelayResponder {
    private record Request(Set<String> targetNames, long time) {}

    private final SessionMessenger messenger;
    private final Map<Link, Request> requestsByLink = new LinkedHashMap<>();

    RelayResponder(SessionMessenger messenger) {
        this.messenger = messenger;
    }

    void recordRequest(Link link, List<String> targetNames) {
        Request request = new Request(
                targetNames.stream().filter(messenger::isNode).collect(Collectors.toCollection(TreeSet::new)),
                messenger.getObserverNanos());
        requestsByLink.put(link, request);
        sendOffer(link, request);
    }

    void sendDueOffers(long now) {
        long timeoutNanos = messenger.getTimeouts().getRetryIntervalNanos(true);
        requestsByLink.values().removeIf(request -> now - request.time() > timeoutNanos);
        requestsByLink.forEach(this::sendOffer);
    }

    private void sendOffer(Link link, Request request) {
        List<String> offeredNames =
                request.targetNames().stream().filter(this::canRelayTo).toList();
        if (!offeredNames.isEmpty()) {
            offeredNames.forEach(request.targetNames()::remove);
            link.sendNodeNames(FrameType.RELAY_OFFER, offeredNames);
        }
    }

    /** A request follows its fault by more than the failure timeout, so a frame within that timeout has passed the fault. */
    private boolean canRelayTo(String targetName) {
        Peer peer = messenger.findSettledPeer(targetName);
        return peer != null
                && peer.getSilenceNanos() < messenger.getTimeouts().base().failureTimeoutNanos()
                && messenger.isDirectlyReachable(targetName);
    }
}
