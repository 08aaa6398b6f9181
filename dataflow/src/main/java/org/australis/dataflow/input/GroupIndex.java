package org.australis.dataflow.input;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.australis.ingest.log.StreamSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds the groups of a few streams among disjoint groups. Streams with boundaries of their own are one group each, and a pass over all
 * groups for each of their spans would take quadratic time. It allocates nothing while there are few groups.
 */
final class GroupIndex<G> {
    private static final int MAX_UNINDEXED_GROUP_COUNT = 16;

    private final Collection<G> groups;
    private final Function<G, StreamSet> streamGetter;

    /** It is empty until a lookup needs it. */
    private final List<@Nullable G> groupsByStream = new ArrayList<>(0);

    /** The owner of {@code groups} must report each change with {@link #assignStreams} or {@link #clear}. */
    GroupIndex(Collection<G> groups, Function<G, StreamSet> streamGetter) {
        this.groups = groups;
        this.streamGetter = streamGetter;
    }

    /** Returns at least the groups that have one of {@code streams}. The result may be the collection of all groups itself. */
    Collection<G> findCandidates(StreamSet streams) {
        if (groups.size() <= MAX_UNINDEXED_GROUP_COUNT || streams.cardinality() > groups.size() / 4) {
            return groups;
        }
        if (groupsByStream.isEmpty()) {
            groups.forEach(group -> storeGroup(streamGetter.apply(group), group));
        }
        List<G> candidates = new ArrayList<>(1);
        Set<G> distinctGroups = Collections.newSetFromMap(new IdentityHashMap<>(1));
        for (int stream = streams.nextSetBit(0);
                stream >= 0 && stream < groupsByStream.size();
                stream = streams.nextSetBit(stream + 1)) {
            G group = groupsByStream.get(stream);
            if (group != null && distinctGroups.add(group)) {
                candidates.add(group);
            }
        }
        return candidates;
    }

    /** Records that {@code streams} belong to {@code group}, or to none if that is null. */
    void assignStreams(StreamSet streams, @Nullable G group) {
        if (!groupsByStream.isEmpty()) {
            storeGroup(streams, group);
        }
    }

    void clear() {
        groupsByStream.clear();
    }

    private void storeGroup(StreamSet streams, @Nullable G group) {
        while (groupsByStream.size() < streams.length()) {
            groupsByStream.add(null);
        }
        for (int stream = streams.nextSetBit(0); stream >= 0; stream = streams.nextSetBit(stream + 1)) {
            groupsByStream.set(stream, group);
        }
    }
}
