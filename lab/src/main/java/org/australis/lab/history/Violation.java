package org.australis.lab.history;

/**
 * A broken promise, with its evidence. {@code subject} is a subscriber, a site, a node or a statement. Its cause lies
 * between the elapsed times {@code from} and {@code to}, or shortly before.
 */
record Violation(Promise promise, String subject, long from, long to, String evidence) {
    enum Promise {
        /** Stable spans are contiguous, reach the end, and hold exactly the expected rows in order. */
        STABLE_OUTPUT,
        /** Tentative spans overlap nothing valid, and each is undone and then replaced at once. */
        UNDO_PROTOCOL,
        /** A tentative row is a result for some subset of the input. */
        TENTATIVE_TRUTH,
        /** Tentative output names the input that it lacks. */
        MISSING_INPUT,
        /** Every segment is acknowledged, and none is refused. */
        ACKNOWLEDGEMENT,
        /** A statement succeeds under load while no fault is in effect. */
        ADMINISTRATION,
        /** No node exits by itself. */
        NODE_SURVIVAL,
        /** A row over reachable input arrives within {@code max_delay}. */
        FRESHNESS,
        /** There is no tentative output before the first fault, or 5 s into a fault that the query does not read. */
        ISOLATION,
        /** After a fault, its span is stable within the bound. */
        CORRECTION,
        /** The state reports unreachable input within {@code max_delay}, and an event arrives every second. */
        STATUS
    }
}
