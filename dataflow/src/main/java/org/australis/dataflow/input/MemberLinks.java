package org.australis.dataflow.input;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.australis.catalog.metadata.PartitionId;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.input.wire.InputRequest;
import org.australis.dataflow.input.wire.StreamGroup;
import org.australis.ingest.log.StreamSet;
import org.australis.protocol.source.FallbackReceivers;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * Decides which members of a partition a node subscribes to, and which of them send rows.
 *
 * <p>The <i>main</i> member sends all rows. While it is silent or some stream is overdue there, the other members and the standbys
 * report their progress too. One of them sends the rows of each stream that the main member lacks, so an overload or a dead source
 * does not multiply the traffic.
 *
 * <p>A remote member in this node's region is preferred while there is no such search, since the rows have already crossed the WAN to it.
 * During a search, any remote member is a last resort: after an outage it gets live rows only behind the backlog.
 */
final class MemberLinks {

    private final Endpoint endpoint;
    private final PartitionId partition;
    private final MemberLink.Listener listener;
    private final Map<String, MemberLink> linksByNode = new LinkedHashMap<>();

    /** Links with an earlier selection. They stay until one with the current selection answers. */
    private final List<MemberLink> outdatedLinks = new ArrayList<>();

    private final Substitutes substitutes;
    private TableStreams table;
    private InputDemand demand;
    private List<String> members = List.of();

    /** The members, and in the home region the {@link FallbackReceivers} while no member answers. */
    private List<String> candidates = List.of();

    /** When a member last answered, on the failure detector's clock. */
    private long memberResponseNanos;

    private String mainNode = "";
    private long mainResponseNanos;

    /** Until then, the main member may lack the first spans of sources that have returned. */
    private long recoveryEndNanos = Long.MIN_VALUE;

    /** A new main member need not send the rows before this time: they are vouched, or received and not about to commit. */
    private long receivedFrontier = Timestamps.BEGINNING;

    private long searchExpiryNanos = Long.MIN_VALUE;

    /** Until then, the search includes all candidates, and afterwards only one besides the main member. */
    private long fullSearchExpiryNanos = Long.MIN_VALUE;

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
        substitutes = new Substitutes(2 * endpoint.timeouts().failureTimeoutNanos());
        mainResponseNanos = endpoint.monotonicNanos();
        memberResponseNanos = endpoint.messenger().getObserverNanos();
    }

    /** Returns the members and standbys, in order of preference. */
    List<String> getCandidates() {
        return members;
    }

    void setCandidates(List<String> nodeNames) {
        members = nodeNames;
    }

    InputDemand getDemand() {
        return demand;
    }

    void setDemand(InputDemand newDemand) {
        receivedFrontier = newDemand.version().equals(demand.version()) ? receivedFrontier : Timestamps.BEGINNING;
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

    @Nullable
    MemberLink findResponsiveMain() {
        MemberLink main = linksByNode.get(mainNode);
        return main != null && isResponsive(main) ? main : null;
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
        extendSearch();
        fullSearchExpiryNanos = searchExpiryNanos;
    }

    private void extendSearch() {
        searchExpiryNanos = endpoint.monotonicNanos() + endpoint.timeouts().sessionTimeoutNanos();
    }

    /**
     * Opens and closes links.
     *
     * @param streams those that some reader needs
     * @param from the time before which no reader needs rows
     * @param dueFrontier the largest boundary of the table that is overdue
     */
    void updateLinks(StreamSet streams, long from, long dueFrontier, LiveSpans liveSpans) {
        long now = endpoint.monotonicNanos();
        retireOutdatedLinks();
        updateCandidates();
        Map<MemberLink, StreamSet> lackingStreamsByLink = new HashMap<>();
        Function<MemberLink, StreamSet> lackFinder = link -> lackingStreamsByLink.computeIfAbsent(
                link,
                _ -> StreamSet.intersectSets(
                        streams,
                        liveSpans.findLackingStreams(
                                link.getSession(), now - 2 * demand.overdueNanos(), now - demand.getSkewNanos())));
        // The frontier of a new main member is ahead of what its responsive predecessor has sent.
        long maxPushFrom = findResponsiveMain() == null ? Timestamps.END : receivedFrontier;
        selectMainNode(lackFinder);
        MemberLink main = linksByNode.get(mainNode);
        if (main != null && isResponsive(main)) {
            checkMainSession(main.getSession(), streams, dueFrontier);
            substitutes.updateAssignments(
                    linksByNode.size() > 1 ? lackFinder.apply(main) : new StreamSet(),
                    listResponsiveLinks(),
                    lackFinder,
                    now);
        }
        boolean isMainSilent = main != null && !isResponsive(main) && !main.isConnecting(now, demand.overdueNanos());
        if (isMainSilent || demand.isUrgent() || !substitutes.isEmpty()) {
            startSearch();
        }
        // After a longer silence, all members return together, and would all send their recent rows.
        boolean isFailingOver = isMainSilent
                && now - mainResponseNanos
                        < Math.min(demand.deadlineNanos(), endpoint.timeouts().sessionTimeoutNanos());
        List<String> nodes = listSubscribedNodes(streams);
        closeLinks(linksByNode.values(), link -> !nodes.contains(link.getNodeName()));
        for (String node : nodes) {
            MemberLink link = linksByNode.computeIfAbsent(node, this::openLink);
            if (isFailingOver || node.equals(mainNode) || (demand.isUrgent() && !isRedundant(node))) {
                link.setPushedStreams(null, Math.max(from, Math.min(receivedFrontier, maxPushFrom)));
            } else {
                StreamSet assignedStreams = substitutes.getStreams(node);
                link.setPushedStreams(
                        assignedStreams,
                        main == null || assignedStreams.isEmpty()
                                ? from
                                : Math.max(from, liveSpans.findFirstLackedTime(main.getSession())));
            }
        }
    }

    void close() {
        closeLinks(linksByNode.values(), _ -> true);
        closeLinks(outdatedLinks, _ -> true);
    }

    private void updateCandidates() {
        long now = endpoint.messenger().getObserverNanos();
        if (members.isEmpty()
                || !partition.region().equals(endpoint.region())
                || members.stream().map(linksByNode::get).anyMatch(link -> link != null && isResponsive(link))) {
            memberResponseNanos = now;
        }
        if (now - memberResponseNanos <= FallbackReceivers.computeSilenceLimit(endpoint.timeouts())) {
            candidates = members;
        } else {
            candidates = Stream.concat(
                            members.stream(),
                            FallbackReceivers.listCandidates(endpoint.config(), partition.table(), partition.region())
                                    .stream())
                    .distinct()
                    .toList();
            startSearch();
        }
    }

    private boolean isSearching() {
        return endpoint.monotonicNanos() < searchExpiryNanos;
    }

    private List<String> listSubscribedNodes(StreamSet streams) {
        List<String> nodes = listPreferredNodes();
        int mainIndex = nodes.indexOf(mainNode);
        if (!isSearching()) {
            return nodes.subList(0, mainIndex + 1);
        }
        if (endpoint.monotonicNanos() < fullSearchExpiryNanos) {
            return nodes;
        }
        return nodes.stream()
                .filter(node -> nodes.indexOf(node) <= Math.max(1, mainIndex)
                        || (linksByNode.containsKey(node)
                                && linksByNode.get(node).hasUnvouchedRows(streams)))
                .toList();
    }

    private List<String> listPreferredNodes() {
        if (isSearching()) {
            return candidates;
        }
        List<String> nodes = new ArrayList<>(candidates);
        nodes.sort(Comparator.comparing(node -> !isNearbyRemoteMember(node)));
        return nodes;
    }

    private boolean isNearbyRemoteMember(String node) {
        return isInOwnRegion(node) && !isInHomeRegion(node);
    }

    private boolean isInHomeRegion(String node) {
        return endpoint.config().findRegion(node).equals(partition.region());
    }

    private boolean isInOwnRegion(String node) {
        return endpoint.config().findRegion(node).equals(endpoint.region());
    }

    /** Returns whether {@code node} is across the WAN, although the rows come from two members that are not. */
    private boolean isRedundant(String node) {
        return !isInOwnRegion(node)
                && linksByNode.values().stream()
                                .filter(link -> isInOwnRegion(link.getNodeName()) && isResponsive(link))
                                .count()
                        >= 2;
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
                        partition,
                        demand.version().selection(),
                        demand.deadlineNanos(),
                        demand.needsPromptChanges(),
                        table.getStreams().size()),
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

    /** Replaces a main member that is silent. After an outage of the sources, and once all is well, it returns to a preferred member. */
    private void selectMainNode(Function<MemberLink, StreamSet> lackFinder) {
        if (!candidates.contains(mainNode)) {
            mainNode = candidates.isEmpty() ? "" : candidates.getFirst();
        }
        MemberLink main = findResponsiveMain();
        boolean needsMain = main == null;
        long now = endpoint.monotonicNanos();
        if (main != null && !main.getSession().hasResponsiveSource()) {
            recoveryEndNanos = now + endpoint.timeouts().sessionTimeoutNanos();
        }
        boolean mustLeaveRemoteMember = isSearching() && !isInHomeRegion(mainNode);
        for (String node : listPreferredNodes()) {
            MemberLink link = linksByNode.get(node);
            if (link != null
                    && isResponsive(link)
                    && (needsMain
                            || node.equals(mainNode)
                            || ((now < recoveryEndNanos || (mustLeaveRemoteMember && isInHomeRegion(node)))
                                    && link.getSession().hasResponsiveSource())
                            || (!isSearching() && lackFinder.apply(link).isEmpty()))) {
                mainNode = node;
                return;
            }
        }
    }

    private void checkMainSession(InputSession session, StreamSet streams, long dueFrontier) {
        mainResponseNanos = endpoint.monotonicNanos();
        receivedFrontier = session.findCommittedFrontier(streams);
        if (receivedFrontier < dueFrontier || receivedFrontier == Timestamps.BEGINNING) {
            long liveFrontier = session.findFrontier(streams, StreamGroup::getLiveFrontier);
            // If only the commit is late, any other member shows whether the main one has been left behind.
            if (liveFrontier >= dueFrontier
                    && isSearching()
                    && listResponsiveLinks().size() > 1) {
                extendSearch();
            } else {
                startSearch();
            }
            if (mainResponseNanos >= recoveryEndNanos) {
                receivedFrontier = Math.min(dueFrontier, liveFrontier);
            }
        }
        if (session.findUnresponsiveStreams().intersects(streams)) {
            startSearch();
        }
    }

    private static void closeLinks(Collection<MemberLink> links, Predicate<MemberLink> condition) {
        List<MemberLink> closedLinks = links.stream().filter(condition).toList();
        links.removeAll(closedLinks);
        closedLinks.forEach(MemberLink::close);
    }
}
