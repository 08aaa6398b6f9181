package org.australis.engine.plan;

/** When a node of a subscriber's region computes tentative output because no replica of some fragment is reachable. */
public enum FallbackMode {
    /** Only if a network split has cut off a replica. */
    SPLIT,
    /** Also if all replicas have been killed or paused. The node may then read the input of all regions. */
    ALWAYS,
    OFF
}
