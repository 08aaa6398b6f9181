package org.australis.dataflow.input;

/**
 * The sessions from which a read took rows that were not yet vouched. It holds no rows, and stays valid after those sessions have
 * closed. Reads that took the same streams from the same sessions have equal provenances. Only the event loop may call it.
 */
public interface Provenance {
    /** Returns whether the rows that the read took before {@code to} are now known to be the committed ones. True is final. */
    boolean vouchesFor(long to);

    /** Returns false once {@link #vouchesFor} can never hold, because a session has closed too early. */
    boolean canVouchFor(long to);
}
