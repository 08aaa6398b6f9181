package org.australis.dataflow.input;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.input.wire.InputMessage;
import org.australis.dataflow.input.wire.StreamGroup;
import org.australis.ingest.log.StreamSet;
import org.australis.ingest.state.StreamSpan;

/**
 * What one member has reported in one uninterrupted session. It has no I/O. Its sets of streams hold indexes of the catalog.
 *
 * <pre>
 * OPENING --first progress--> LIVE
 * OPENING, LIVE --close--> CLOSED
 * </pre>
 */
final class InputSession {
    enum State {
        OPENING,
        LIVE,
        CLOSED
    }

    private final List<InputMessage.Fence> fences = new ArrayList<>();
    private final List<StreamSpan> closedSpans = new ArrayList<>();
    private final List<TableEntry.Stream> catalogStreams = new ArrayList<>();
    private State state = State.OPENING;
    private StreamMapping mapping;
    private List<StreamGroup> memberGroups = List.of();
    private List<StreamGroup> groups = List.of();
    private GroupIndex<StreamGroup> groupIndex = new GroupIndex<>(groups, StreamGroup::streams);
    private StreamSet reportedStreams = new StreamSet();

    InputSession(TableStreams table) {
        mapping = new StreamMapping(table, List.of());
    }

    State getState() {
        return state;
    }

    /** Returns another object after each change of the streams, the fences or the catalog. */
    StreamMapping getMapping() {
        return mapping;
    }

    List<StreamGroup> getGroups() {
        return groups;
    }

    void applyMembership(InputMessage.Membership membership) {
        mapping = mapping.addStreams(membership.addedStreams());
        fences.addAll(membership.addedFences());
        closedSpans.addAll(membership.closedSpans());
    }

    void addCatalogStreams(List<TableEntry.Stream> streams) {
        catalogStreams.addAll(streams);
    }

    /** Returns the streams of the member's catalog that this node's may lack. */
    List<TableEntry.Stream> getCatalogStreams() {
        return catalogStreams;
    }

    void applyProgress(InputMessage.Progress progress) {
        if (state != State.CLOSED) {
            state = State.LIVE;
            memberGroups = progress.groups();
            translateGroups();
        }
    }

    void applyTable(TableStreams table) {
        mapping = mapping.withTable(table);
        translateGroups();
    }

    /** Freezes the frontiers. They still vouch for the rows below them. */
    void close() {
        state = State.CLOSED;
    }

    /** Returns the smallest committed frontier of {@code streams}, or {@code BEGINNING} if the member's log lacks one of them. */
    long findCommittedFrontier(StreamSet streams) {
        return findFrontier(streams, StreamGroup::committedFrontier);
    }

    /** Like {@link #findCommittedFrontier}, for any frontier of a group. */
    long findFrontier(StreamSet streams, ToLongFunction<StreamGroup> frontierGetter) {
        long frontier = StreamSet.isSubset(streams, reportedStreams) ? Timestamps.END : Timestamps.BEGINNING;
        for (StreamGroup group : groupIndex.findCandidates(streams)) {
            if (frontierGetter.applyAsLong(group) < frontier && group.streams().intersects(streams)) {
                frontier = frontierGetter.applyAsLong(group);
            }
        }
        return frontier;
    }

    /** Returns the smallest time of the fences after {@code membershipVersion}, or {@code END}. */
    long findFenceTime(long membershipVersion) {
        return fences.stream()
                .filter(fence -> fence.membershipVersion() > membershipVersion)
                .mapToLong(InputMessage.Fence::time)
                .reduce(Timestamps.END, Math::min);
    }

    /** Returns the time after the last row of some closed streams, or {@code BEGINNING} if they have none. */
    long findRowsEnd(StreamSet closedStreams) {
        StreamSet memberIndexes = mapping.toMemberIndexes(closedStreams);
        return closedSpans.stream()
                .filter(span -> span.streams().intersects(memberIndexes))
                .mapToLong(StreamSpan::from)
                .reduce(Timestamps.BEGINNING, Math::max);
    }

    StreamSet findStreams(Predicate<StreamGroup> condition) {
        return collectStreams(groups, condition);
    }

    /** Returns those of {@code streams} whose group does not satisfy {@code condition}, or that have none. */
    StreamSet removeStreams(StreamSet streams, Predicate<StreamGroup> condition) {
        return StreamSet.subtractSet(streams, collectStreams(groupIndex.findCandidates(streams), condition));
    }

    private static StreamSet collectStreams(Collection<StreamGroup> groups, Predicate<StreamGroup> condition) {
        StreamSet streams = new StreamSet();
        for (StreamGroup group : groups) {
            if (condition.test(group)) {
                streams.or(group.streams());
            }
        }
        return streams;
    }

    boolean hasResponsiveSource() {
        return groups.stream().anyMatch(group -> group.activity() == StreamGroup.Activity.RESPONSIVE);
    }

    StreamSet findUnresponsiveStreams() {
        return findStreams(group -> group.activity() == StreamGroup.Activity.UNRESPONSIVE);
    }

    /** Returns those streams of {@code span} of which the member lacks some part. */
    StreamSet findLackingStreams(StreamSpan span) {
        return removeStreams(
                span.streams(),
                group -> group.holdsTime(span.from()) && group.findHoldingChange(span.from()) >= span.to());
    }

    private void translateGroups() {
        groups = memberGroups.stream()
                .map(group -> new StreamGroup(
                        mapping.toTableIndexes(group.streams()),
                        group.committedFrontier(),
                        group.rowsEnd(),
                        group.activity(),
                        group.uncommittedSpans()))
                .toList();
        groupIndex = new GroupIndex<>(groups, StreamGroup::streams);
        reportedStreams = findStreams(_ -> true);
    }
}
