package org.australis.client.source;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the segments that continue one of the source's own acknowledged segments without a gap. The source has all rows
 * of their spans, whatever a restored cluster has lost. Any other boundary may have been read from that cluster.
 */
final class BoundaryChains {
    /** Consecutive segments of one stream. */
    private static final class Chain {
        private long end;
        private boolean hasAcknowledgement;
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

    /** A long outage leaves many segments with equal links. */
    private Links lastLinks = new Links(List.of());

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
        if (!chains.equals(lastLinks.chains)) {
            lastLinks = new Links(chains);
        }
        return lastLinks;
    }
}
