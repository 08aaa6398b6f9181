package org.australis.dataflow.input.wire;

import java.util.BitSet;

/** Operations on sets of streams that are never modified once they are shared. */
public final class BitSets {
    public static final BitSet EMPTY = new BitSet(0);

    private BitSets() {}

    public static BitSet intersectSets(BitSet first, BitSet second) {
        BitSet result = copySet(first);
        result.and(second);
        return result;
    }

    public static BitSet subtractSet(BitSet set, BitSet removed) {
        BitSet result = copySet(set);
        result.andNot(removed);
        return result;
    }

    public static BitSet uniteSets(BitSet first, BitSet second) {
        BitSet result = copySet(first);
        result.or(second);
        return result;
    }

    public static boolean isSubset(BitSet subset, BitSet set) {
        if (subset.equals(set)) {
            return true;
        }
        for (int index = subset.nextSetBit(0); index >= 0; index = subset.nextSetBit(set.nextClearBit(index))) {
            if (!set.get(index)) {
                return false;
            }
        }
        return true;
    }

    /** Unlike {@code clone}, which trims the original's array, it only reads {@code set}. */
    public static BitSet copySet(BitSet set) {
        BitSet copy = new BitSet(set.length());
        copy.or(set);
        return copy;
    }
}
