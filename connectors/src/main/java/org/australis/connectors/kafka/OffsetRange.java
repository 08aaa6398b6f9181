package org.australis.connectors.kafka;

/** Consecutive offsets of one transaction's records in a partition. Both ends are inclusive. */
record OffsetRange(int partition, long firstOffset, long lastOffset) {
    boolean containsOffset(long offset) {
        return firstOffset <= offset && offset <= lastOffset;
    }
}
