package org.australis.dataflow.head;

import java.util.BitSet;
import org.australis.dataflow.input.wire.BitSets;

/** Operations on sets of stream indexes. No set is modified once it is shared, so a result may be one of the arguments. */
final class StreamSets {
    static final BitSet EMPTY = new BitSet(0);

    private StreamSets() {}

    static BitSet computeUnion(BitSet first, BitSet second) {
        if (first.isEmpty() || second.isEmpty()) {
            return first.isEmpty() ? second : first;
        }
        BitSet result = (BitSet) first.clone();
        result.or(second);
        return result;
    }

    static BitSet computeIntersection(BitSet first, BitSet second) {
        if (!first.intersects(second)) {
            return EMPTY;
        }
        BitSet result = (BitSet) first.clone();
        result.and(second);
        return result;
    }

    static BitSet computeDifference(BitSet streams, BitSet removedStreams) {
        if (!streams.intersects(removedStreams)) {
            return streams;
        }
        BitSet result = (BitSet) streams.clone();
        result.andNot(removedStreams);
        return result;
    }

    static boolean isSubset(BitSet streams, BitSet superset) {
        return BitSets.isSubset(streams, superset);
    }
}
