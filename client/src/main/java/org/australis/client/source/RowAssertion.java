package org.australis.client.source;

/** Which segments of a source assert that it has all rows of their spans. A restored stream refuses any other. */
public enum RowAssertion {
    /** All, since the program never takes a boundary from the cluster without having the rows after it. */
    ALWAYS,
    /** Those that continue one of the source's own acknowledged segments. */
    AFTER_ACKNOWLEDGEMENT,
    /** None, since the source forwards the segments of other programs. */
    NEVER
}
