package org.australis.transport.session;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Asks the nodes that this process hears from whether they reach the targets of its stalled links, and keeps the answers of their {@link
 * RelayResponder}s. A split without any path thus causes no connection attempt. Times are those of the {@link ObserverClock}.
 */
final class RelayRequester {
    private static final int MAX_DOUBLING_COUNT = 3;

    /** The last request to one peer. */
    private record Request(Set<String> targetNames, long time, int repetitionCount) {}

    private final SessionMessenger messenger;
    private final Map<Peer, Request> requestsByPeer = new HashMap<>();

    /** When each relay has offered each target. */
    private final Map<String, Map<String, Long>> offerTimesByTarget = new HashMap<>();

    /** The arguments of {@link #requestRelay} in this tick. */
    private Set<String> targetNames = new TreeSet<>();

    RelayRequester(SessionMessenger messenger) {
        this.messenger = messenger;
    }

    /** Must be repeated at each tick while {@code targetName} needs a relay. */
    void requestRelay(String targetName) {
        targetNames.add(targetName);
    }

    /** Returns a {@link Peer#isSettled settled} node that has offered {@code targetName} after {@code minTime}, or null. */
    @Nullable
    String findOfferedRelay(String targetName, long minTime) {
        return offerTimesByTarget.getOrDefault(targetName, Map.of()).entrySet().stream()
                .filter(offer -> offer.getValue() > minTime)
                .map(Map.Entry::getKey)
                .filter(name -> messenger.findSettledPeer(name) != null)
                .min(Comparator.comparing(name -> !messenger.isDirectlyReachable(name)))
                .orElse(null);
    }

    void recordOffer(String relayName, List<String> offeredNames) {
        for (String name : offeredNames) {
            if (messenger.isNode(name)) {
                offerTimesByTarget
                        .computeIfAbsent(name, _ -> new LinkedHashMap<>())
                        .put(relayName, messenger.getObserverNanos());
            }
        }
    }

    /** Asks each reachable node of {@code peersByName} at once for a new target, and otherwise after 1 s, which doubles up to 8 s. */
    void sendDueRequests(Map<String, Peer> peersByName, long now) {
        offerTimesByTarget.keySet().retainAll(targetNames);
        if (targetNames.isEmpty()) {
            requestsByPeer.clear();
            return;
        }
        requestsByPeer.keySet().removeIf(peer -> !peer.isReachable());
        peersByName.forEach((name, peer) -> {
            Link link = messenger.isNode(name) && !messenger.isLocal(name) ? peer.findWorkingLink() : null;
            Request last = requestsByPeer.get(peer);
            boolean isRepetition = last != null && last.targetNames().containsAll(targetNames);
            int repetitionCount = last != null && isRepetition ? last.repetitionCount() + 1 : 0;
            if (link != null && (last == null || !isRepetition || now >= findRepetitionTime(last))) {
                link.sendNodeNames(FrameType.RELAY_REQUEST, targetNames);
                requestsByPeer.put(peer, new Request(targetNames, now, repetitionCount));
            }
        });
        targetNames = new TreeSet<>();
    }

    private long findRepetitionTime(Request request) {
        return request.time()
                + (messenger.getTimeouts().getRetryIntervalNanos(true)
                        << Math.min(request.repetitionCount(), MAX_DOUBLING_COUNT));
    }
}
