package org.australis.ingest.store;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.australis.core.time.InputProgress;
import org.australis.ingest.PartitionView;

/**
 * The distinct frontiers of sets of streams, since the last change of the partition. A site's streams advance together, so
 * each SUnion reads a few entries instead of hundreds of streams.
 */
final class FrontierCache {
    private record Frontiers(long stable, long live) implements InputProgress {
        @Override
        public long getStableFrontier() {
            return stable;
        }

        @Override
        public long getLiveFrontier() {
            return live;
        }
    }

    private final Map<BitSet, List<Frontiers>> frontiersByStreams = new HashMap<>();

    /** Equal frontiers of consecutive streams are listed once. */
    List<? extends InputProgress> listFrontiers(List<? extends PartitionView.StreamView> streams, BitSet indexes) {
        List<Frontiers> result = frontiersByStreams.get(indexes);
        if (result == null) {
            result = new ArrayList<>();
            Frontiers last = null;
            for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index + 1)) {
                PartitionView.StreamView stream = streams.get(index);
                long stable = stream.getCommittedFrontier();
                long live = Math.max(stream.getLiveFrontier(), stable);
                if (last == null || last.stable() != stable || last.live() != live) {
                    last = new Frontiers(stable, live);
                    result.add(last);
                }
            }
            frontiersByStreams.put(indexes, result);
        }
        return result;
    }

    void clear() {
        frontiersByStreams.clear();
    }
}
