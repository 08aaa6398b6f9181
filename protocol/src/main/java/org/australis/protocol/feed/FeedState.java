package org.australis.protocol.feed;

/** The condition of a query or fragment. The ordinals are part of the wire format. */
public enum FeedState {
    STABLE,
    TENTATIVE,
    CORRECTING,
    STALLED
}
