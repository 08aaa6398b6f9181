package org.australis.engine;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import org.australis.engine.operator.Operator;

/**
 * The memory of a pipeline at one boundary. Its immutable parts have an identity, so that those which several pipelines hold count
 * once. It is immutable, and keeps those parts reachable.
 */
public final class StateFootprint {
    private final List<Object> parts = new ArrayList<>();
    private final LongArrayList partSizes = new LongArrayList();
    private long mutableBytes;

    StateFootprint(Operator[] operators) {
        for (Operator operator : operators) {
            mutableBytes += operator.estimateStateBytes();
            ObjLongConsumer<Object> visitor = (part, byteCount) -> {
                parts.add(part);
                partSizes.add(byteCount);
                mutableBytes -= byteCount;
            };
            operator.visitImmutableParts(visitor);
            operator.listStores().forEach(store -> store.visitImmutableParts(visitor));
        }
        // Another pipeline may have added an index to a part since its operator measured it.
        mutableBytes = Math.max(0, mutableBytes);
    }

    /** Returns the memory that the pipelines hold together, once each fork has run its first step. */
    public static long countBytes(Collection<StateFootprint> footprints) {
        Set<Object> countedParts = Collections.newSetFromMap(new IdentityHashMap<>());
        long totalBytes = 0;
        for (StateFootprint footprint : footprints) {
            totalBytes += footprint.mutableBytes;
            for (int index = 0; index < footprint.parts.size(); index++) {
                totalBytes += countedParts.add(footprint.parts.get(index)) ? footprint.partSizes.getLong(index) : 0;
            }
        }
        return totalBytes;
    }

    /** See {@link Pipeline#estimateForkBytes}. */
    public long getMutableBytes() {
        return mutableBytes;
    }
}
