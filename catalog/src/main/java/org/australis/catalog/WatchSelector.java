package org.australis.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.australis.transport.session.Messenger;

/**
 * Keeps two watches on the catalog, so that losing one delays no change. The first nodes of a region watch the nearest
 * voters. Each other node watches two parents in its region, so no node's watchers grow with the size of the regions.
 * The second watch moves through the voters while the preferred sources know no leader.
 */
final class WatchSelector {
    private static final int WATCH_COUNT = 2;
    private static final int ROOT_COUNT = 3;
    private static final int CHILDREN_PER_PARENT = 8;

    private final Messenger messenger;
    private final CatalogCopy copy;
    private final Runnable leaderListener;
    private final List<CatalogWatch> watches = new ArrayList<>();
    private List<String> sources = List.of();

    /** {@code leaderListener} runs when {@link #listLeaders} may have changed. */
    WatchSelector(Messenger messenger, CatalogCopy copy, Runnable leaderListener) {
        this.messenger = messenger;
        this.copy = copy;
        this.leaderListener = leaderListener;
    }

    /** Returns the nodes that {@code node} watches instead of voters. They precede it, so the watches form no cycle. */
    static List<String> listParents(List<String> regionNodes, String node) {
        int childIndex = regionNodes.indexOf(node) - ROOT_COUNT;
        int firstParent = childIndex / CHILDREN_PER_PARENT * WATCH_COUNT;
        return childIndex < 0 ? List.of() : regionNodes.subList(firstParent, firstParent + WATCH_COUNT);
    }

    /** Returns the leaders that the watched nodes know. */
    List<String> listLeaders() {
        return watches.stream()
                .filter(CatalogWatch::hasLeader)
                .map(CatalogWatch::getLeader)
                .toList();
    }

    /** Returns the watched nodes that know a leader. */
    List<String> listSourcesWithLeader() {
        return watches.stream()
                .filter(CatalogWatch::hasLeader)
                .map(CatalogWatch::getSource)
                .toList();
    }

    void updateWatches(List<String> parents, List<String> votersByDistance) {
        List<String> currentSources = Stream.concat(parents.stream(), votersByDistance.stream())
                .distinct()
                .toList();
        if (!currentSources.equals(sources)
                || (!parents.isEmpty() && watches.getFirst().hasLeader())) {
            sources = currentSources;
            for (int index = 0; index < Math.min(WATCH_COUNT, sources.size()); index++) {
                setWatch(index, sources.get(index));
            }
        } else if (sources.size() > WATCH_COUNT && !watches.get(1).hasLeader()) {
            setWatch(1, sources.get(sources.indexOf(watches.get(1).getSource()) % (sources.size() - 1) + 1));
        }
    }

    private void setWatch(int index, String source) {
        if (index == watches.size()) {
            watches.add(new CatalogWatch(messenger, source, copy, leaderListener));
        } else if (!watches.get(index).getSource().equals(source)) {
            watches.set(index, new CatalogWatch(messenger, source, copy, leaderListener))
                    .close();
            leaderListener.run();
        }
    }
}
