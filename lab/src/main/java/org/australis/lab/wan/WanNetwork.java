package org.australis.lab.wan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.australis.core.AustralisException;

/** The links between all regions and the tunnels that use them. It is thread-safe. */
final class WanNetwork {
    private final List<String> regions;
    private final Link[][] links;
    private final Set<Tunnel> tunnels = ConcurrentHashMap.newKeySet();
    private volatile boolean sourcesDisconnected;

    WanNetwork(List<String> regions, WanSettings settings) {
        this.regions = regions;
        int regionCount = regions.size();
        List<BandwidthLimiter> egress = createLimiters(regionCount);
        List<BandwidthLimiter> ingress = createLimiters(regionCount);
        links = new Link[regionCount][regionCount];
        for (int from = 0; from < regionCount; from++) {
            for (int to = 0; to < regionCount; to++) {
                links[from][to] = new Link(
                        settings.profile().createConditions(from, to, regionCount),
                        from == to ? List.of() : List.of(egress.get(from), ingress.get(to)),
                        settings.uplinkBitsPerSecond());
            }
        }
    }

    private static List<BandwidthLimiter> createLimiters(int count) {
        return Stream.generate(BandwidthLimiter::new).limit(count).toList();
    }

    Link getLink(String fromRegion, String toRegion) {
        return links[getRegionIndex(fromRegion)][getRegionIndex(toRegion)];
    }

    boolean areSourcesDisconnected() {
        return sourcesDisconnected;
    }

    void addTunnel(Tunnel tunnel) {
        tunnels.add(tunnel);
    }

    void removeTunnel(Tunnel tunnel) {
        tunnels.remove(tunnel);
    }

    /** Applies a command. An invalid command changes nothing. */
    synchronized WanStatistics executeCommand(WanCommand command) {
        switch (command) {
            case WanCommand.Split split -> applySplit(split);
            case WanCommand.DisconnectSources _ -> {
                sourcesDisconnected = true;
                tunnels.forEach(Tunnel::notifyReachabilityChange);
            }
            case WanCommand.Heal _ -> {
                sourcesDisconnected = false;
                setBlockedLinks(Set.of());
            }
            case WanCommand.SetLink change -> setLink(change);
            case WanCommand.SetLoss change -> setLoss(change.lossProbability());
            case WanCommand.GetStatistics _ -> {}
        }
        return collectStatistics();
    }

    private void applySplit(WanCommand.Split split) {
        if (split.groups().size() < 2) {
            throw AustralisException.invalid("a split needs at least two groups of regions");
        }
        Set<Link> blockedLinks = new HashSet<>();
        List<String> earlierRegions = new ArrayList<>();
        for (List<String> group : split.groups()) {
            for (String region : group) {
                if (earlierRegions.contains(region)) {
                    throw AustralisException.invalid("region '" + region + "' is in two groups of the split");
                }
                for (String earlierRegion : earlierRegions) {
                    blockedLinks.add(getLink(earlierRegion, region));
                    if (!split.oneWay()) {
                        blockedLinks.add(getLink(region, earlierRegion));
                    }
                }
            }
            earlierRegions.addAll(group);
        }
        setBlockedLinks(blockedLinks);
    }

    private void setBlockedLinks(Set<Link> blockedLinks) {
        Arrays.stream(links).flatMap(Arrays::stream).forEach(link -> link.setBlocked(blockedLinks.contains(link)));
        tunnels.forEach(Tunnel::notifyReachabilityChange);
    }

    private void setLink(WanCommand.SetLink change) {
        Link link = getLink(change.firstRegion(), change.secondRegion());
        LinkConditions previous = link.getConditions();
        LinkConditions conditions = new LinkConditions(
                Objects.requireNonNullElse(change.roundTripNanos(), previous.roundTripNanos()),
                Objects.requireNonNullElse(change.jitterNanos(), previous.jitterNanos()),
                Objects.requireNonNullElse(change.lossProbability(), previous.lossProbability()),
                Objects.requireNonNullElse(change.bitsPerSecond(), previous.bitsPerSecond()));
        link.setConditions(conditions);
        getLink(change.secondRegion(), change.firstRegion()).setConditions(conditions);
    }

    private void setLoss(double lossProbability) {
        for (String first : regions) {
            for (String second : regions) {
                setLink(new WanCommand.SetLink(first, second, null, null, lossProbability, null));
            }
        }
    }

    private WanStatistics collectStatistics() {
        long totalByteCount = 0;
        long localByteCount = 0;
        for (int from = 0; from < links.length; from++) {
            for (int to = 0; to < links.length; to++) {
                long byteCount = links[from][to].getDeliveredByteCount();
                totalByteCount += byteCount;
                localByteCount += from == to ? byteCount : 0;
            }
        }
        return new WanStatistics(totalByteCount - localByteCount, localByteCount, tunnels.size());
    }

    private int getRegionIndex(String region) {
        int index = regions.indexOf(region);
        if (index < 0) {
            throw new AustralisException(
                    AustralisException.Code.NOT_FOUND,
                    "the cluster has no region '" + region + "'; its regions are " + String.join(", ", regions));
        }
        return index;
    }
}
