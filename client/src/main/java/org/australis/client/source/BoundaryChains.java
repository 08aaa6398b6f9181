package org.australis.client.source;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the segments that continue one of the source's own acknowledged segments without a gap. The source has all rows
 * of their spans, whatever a restored cluster has lost. Any other boundary may have been read from that cluster.
 */
final class BoundaryChains {
    /** Consecutive segments of one stream. */
    private static final class Chain {
        private long end;
        private boolean hasAcknowledgement;

        /** Those of the last segment that began with this chain. A long outage leaves many segments with equal links. */
        private @Nullable Links lastLinks;
    }

    /** The chain that a segment belongs to in each of its streams. */
    static final class Links {
        private final List<Chain> chains;

        private Links(List<Chain> chains) {
            this.chains = chains;
        }

        boolean continuesAcknowledgedSegment() {
            return chains.stream().allMatch(chain -> chain.hasAcknowledgement);
        }

        void recordAcknowledgement() {
            chains.forEach(chain -> chain.hasAcknowledgement = true);
        }
    }

    private final Map<String, Chain> chainsByStream = new HashMap<>();

    /** {@code acknowledgedBoundaries} are those of earlier processes, by stream. */
    BoundaryChains(Map<String, Long> acknowledgedBoundaries) {
        acknowledgedBoundaries.forEach(
                (stream, boundary) -> addSegment(new SegmentExtent(List.of(stream), boundary, boundary))
                        .recordAcknowledgement());
    }

    Links addSegment(SegmentExtent extent) {
        List<Chain> chains = new ArrayList<>(extent.streams().size());
        for (String stream : extent.streams()) {
            Chain chain = chainsByStream.get(stream);
            if (chain == null || chain.end != extent.from()) {
                chain = new Chain();
                chainsByStream.put(stream, chain);
            }
            chain.end = extent.to();
            chains.add(chain);
        }
        Chain first = chains.getFirst();
        if (first.lastLinks == null || !chains.equals(first.lastLinks.chains)) {
            first.lastLinks = new Links(chains);
        }
        return first.lastLinks;
    }
}
