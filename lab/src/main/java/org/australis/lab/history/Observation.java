package org.australis.lab.history;

import java.util.List;

/**
 * An event that a subscriber has received. Fields that its type lacks are zero or empty.
 *
 * @param elapsed when it arrived
 * @param state the lower-case state of a status event, or the detail of a reconnection or failure
 */
record Observation(
        long elapsed, Type type, long from, long to, List<ResultRow> rows, List<Missing> missing, String state) {
    enum Type {
        STABLE,
        TENTATIVE,
        UNDO,
        STATUS,
        /** The subscriber has discarded its tentative rows and resumed from its stable frontier. */
        RECONNECTION,
        FAILURE
    }

    /** An item of {@code missing}. {@code cause} is in lower case. */
    record Missing(String cause, String region, List<String> sites, String fragment) {
        @Override
        public String toString() {
            return cause + " " + region + fragment + sites;
        }
    }

    static Observation createNote(long elapsed, Type type, String state) {
        return new Observation(elapsed, type, 0, 0, List.of(), List.of(), state);
    }

    boolean hasSpan() {
        return type == Type.STABLE || type == Type.TENTATIVE || type == Type.UNDO;
    }

    @Override
    public String toString() {
        String content = hasSpan()
                ? "[" + Workload.formatTime(from) + ", " + Workload.formatTime(to) + ") with " + rows.size() + " rows"
                : state;
        return type + " " + content + (missing.isEmpty() ? "" : ", missing " + missing) + ", received at "
                + Workload.formatElapsed(elapsed);
    }
}
