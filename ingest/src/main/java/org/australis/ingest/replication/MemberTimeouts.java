package org.australis.ingest.replication;

import org.australis.core.io.Timeouts;

/** The durations of replication, which all derive from {@code base}. The comments give their default values. */
record MemberTimeouts(Timeouts base) {
    /** 250 ms: the time between two attempts of an election or a set change. */
    long getRetryNanos() {
        return base.retryIntervalNanos();
    }

    /** 600 ms: a node that has not answered a probe after this, which allows for one new connection, is unreachable. */
    long getProbeNanos() {
        return base.failureTimeoutNanos() + base.retryIntervalNanos();
    }

    /** 900 ms: the silence of the primary after which a backup probes it, and then takes over. */
    long getPrimarySilenceNanos() {
        return getProbeNanos() * 3 / 2;
    }

    /** 1.4 s: the silence of a member after which the primary probes it, and then replaces it. */
    long getMemberSilenceNanos() {
        return 4 * base.failureTimeoutNanos();
    }

    /** 2 s: the time without an answer, a sync or a transferred entry after which a member counts as lost. */
    long getStallNanos() {
        return getMemberSilenceNanos() + getProbeNanos();
    }

    /** 10 s: the time between two attempts to restore the default set, and the longest timeout of a probe. */
    long getRepairNanos() {
        return 5 * getStallNanos();
    }
}
