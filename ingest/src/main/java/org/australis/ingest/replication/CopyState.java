package org.australis.ingest.replication;

/** Whether a copy has every entry that its node has acknowledged. See docs/restore.md. */
public enum CopyState {
    /** The boot memory, a current copy or a commit of this process has proved it. */
    CURRENT,
    /** There is no proof, as after a reboot. A restored snapshot of the volume looks the same. */
    UNVERIFIED,
    /** The disk is known to be a copy, or to be rolled back. */
    RESTORED
}
