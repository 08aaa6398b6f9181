package org.australis.dataflow.input;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import org.australis.catalog.metadata.PartitionId;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.input.wire.BitSets;
import org.australis.dataflow.input.wire.InputRequest;
import org.australis.dataflow.input.wire.StreamGroup;
import org.australis.transport.Endpoint;

/**
 * Decides which members of a partition a node subscribes to, and which of them send rows.
 *
 * <p>The <i>main</i> member sends all rows. While it is silent or some stream is overdue there, the other members and the standbys
 * report their progress too. They send the rows of only those streams that the main member lacks, so an overload or a dead source
 * does not multiply the traffic.
 */
final class MemberLinks {
    private final Endpoint endpoint;
    private final PartitionId partition;
    private final MemberLink.Listener listener;
    private final Map<String, MemberLink> linksByNode = new LinkedHashMap<>();

    /** Links with an earlier selection. They stay until one with the current selection answers. */
    private final List<MemberLink> outdatedLinks = new ArrayList<>();

    private TableStreams table;
    private InputDemand demand;
    private List<String> candidates = List.of();
    private String mainNode = "";
    private BitSet lackingStreams = new BitSet();
    private long lackExpiryNanos = Long.MIN_VALUE;
    private long searchExpiryNanos = Long.MIN_VALUE;

    MemberLinks(
            Endpoint endpoint,
            PartitionId partition,
            TableStreams table,
            InputDemand demand,
            MemberLink.Listener listener) {
        this.endpoint = endpoint;
        this.partition = partition;
        this.table = table;
        this.demand = demand;
        this.listener = listener;
    }

    /** Returns the members and standbys, in order of preference. */
    List<String> getCandidates() {
        return candidates;
    }

    void setCandidates(List<String> nodeNames) {
        candidates = nodeNames;
    }

    void setDemand(InputDemand newDemand) {
        demand = newDemand;
    }

    void applyTable(TableStreams newTable) {
        table = newTable;
        listLinks().forEach(link -> link.applyTable(newTable));
    }

    /** Returns all links, that of the main member first. */
    List<MemberLink> listLinks() {
        List<MemberLink> links = new ArrayList<>(linksByNode.size());
        linksByNode.forEach((node, link) -> links.add(node.equals(mainNode) ? 0 : links.size(), link));
        links.addAll(outdatedLinks);
        return links;
    }

    List<MemberLink> listResponsiveLinks() {
        List<MemberLink> links = listLinks();
        links.removeIf(link -> !isResponsive(link));
        return links;
    }

    /** Returns whether {@code node} answers, or has not had the time to. */
    boolean mayRespond(String node) {
        MemberLink link = linksByNode.get(node);
        return link == null
                || isResponsive(link)
                || link.isConnecting(
                        endpoint.monotonicNanos(), endpoint.timeouts().sessionTimeoutNanos());
    }

    /** Makes the next updates subscribe to all candidates. */
    void startSearch() {
        searchExpiryNanos = endpoint.monotonicNanos() + endpoint.timeouts().sessionTimeoutNanos();
    }

    /**
     * Opens and closes links.
     *
     * @param streams those that some reader needs
     * @param from the time before which no reader needs rows
     * @param dueFrontier the largest boundary of the table that is overdue
     */
    void updateLinks(BitSet streams, long from, long dueFrontier, LiveSpans liveSpans) {
        long now = endpoint.monotonicNanos();
        retireOutdatedLinks();
        Function<MemberLink, BitSet> lackFinder = link -> findLackingStreams(link.getSession(), streams, liveSpans);
        selectMainNode(lackFinder);
        MemberLink main = linksByNode.get(mainNode);
        boolean isMainSilent = main != null && !isResponsive(main) && !main.isConnecting(now, demand.overdueNanos());
        if (main != null && isResponsive(main)) {
            updateLackingStreams(lackFinder.apply(main));
            if (!lackingStreams.isEmpty()
                    || main.getSession().findCommittedFrontier(streams)
                            < Math.max(dueFrontier, Timestamps.BEGINNING + 1)) {
                startSearch();
            }
        }
        if (isMainSilent || demand.isUrgent()) {
            startSearch();
        }
        List<String> nodes =
                now < searchExpiryNanos ? candidates : candidates.subList(0, candidates.indexOf(mainNode) + 1);
        closeLinks(linksByNode.values(), link -> !nodes.contains(link.getNodeName()));
        for (String node : nodes) {
            boolean sendsAllRows = isMainSilent || demand.isUrgent() || node.equals(mainNode);
            linksByNode
                    .computeIfAbsent(node, this::openLink)
                    .setPushedStreams(sendsAllRows ? null : lackingStreams, from);
        }
    }

    void close() {
        closeLinks(linksByNode.values(), _ -> true);
        closeLinks(outdatedLinks, _ -> true);
    }

    private boolean isResponsive(MemberLink link) {
        return link.isResponsive(endpoint.timeouts().failureTimeoutNanos());
    }

    private MemberLink openLink(String node) {
        return new MemberLink(
                endpoint,
                node,
                table,
                demand.version(),
                new InputRequest.Subscribe(
                        partition, demand.version().selection(), demand.deadlineNanos(), demand.isUrgent()),
                listener);
    }

    private void retireOutdatedLinks() {
        if (linksByNode.values().stream().anyMatch(this::isResponsive)) {
            closeLinks(outdatedLinks, _ -> true);
        }
        linksByNode
                .values()
                .removeIf(link -> link.getVersion().number() != demand.version().number() && outdatedLinks.add(link));
        closeLinks(outdatedLinks, link -> !isResponsive(link));
    }

    /** Takes the first responsive candidate that lacks nothing that the present main member has. */
    private void selectMainNode(Function<MemberLink, BitSet> lackFinder) {
        if (!candidates.contains(mainNode)) {
            mainNode = candidates.isEmpty() ? "" : candidates.getFirst();
        }
        MemberLink main = linksByNode.get(mainNode);
        for (String node : candidates) {
            MemberLink link = linksByNode.get(node);
            if (link != null
                    && isResponsive(link)
                    && (main == null
                            || link.equals(main)
                            || !isResponsive(main)
                            || BitSets.isSubset(lackFinder.apply(link), lackFinder.apply(main)))) {
                mainNode = node;
                return;
            }
        }
    }

    /** Returns the streams whose source does not reach a member, or of which another member has reported an overdue span that it lacks. */
    private BitSet findLackingStreams(InputSession session, BitSet streams, LiveSpans liveSpans) {
        BitSet result = session.findStreams(group -> group.activity() == StreamGroup.Activity.UNRESPONSIVE);
        if (linksByNode.size() > 1) {
            long committedFrontier = session.findCommittedFrontier(streams);
            liveSpans
                    .streamSpansSentBy(endpoint.monotonicNanos() - demand.overdueNanos())
                    .filter(span -> span.to() > committedFrontier)
                    .forEach(span -> result.or(session.findLackingStreams(span)));
        }
        result.and(streams);
        return result;
    }

    private void updateLackingStreams(BitSet streams) {
        if (!streams.isEmpty()) {
            lackingStreams = BitSets.uniteSets(lackingStreams, streams);
        }
        if (streams.equals(lackingStreams) || endpoint.monotonicNanos() >= lackExpiryNanos) {
            lackingStreams = streams;
            lackExpiryNanos = endpoint.monotonicNanos() + endpoint.timeouts().sessionTimeoutNanos();
        }
    }

    private static void closeLinks(Collection<MemberLink> links, Predicate<MemberLink> condition) {
        List<MemberLink> closedLinks = links.stream().filter(condition).toList();
        links.removeAll(closedLinks);
        closedLinks.forEach(MemberLink::close);
    }
}
