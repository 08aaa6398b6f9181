package org.australis.dataflow.feed;

/** Why a producer computes no further output. Programs decide by the {@code kind}; the {@code message} is for users. */
public record StopReason(Kind kind, String message) {
    public static final StopReason NONE = new StopReason(Kind.NONE, "");

    /** The ordinals are part of the wire format. */
    public enum Kind {
        /** The producer has not stopped, or has all output of its version. */
        NONE,
        /** An error, or a gap before the next version. */
        FAILED,
        /** The producer has a dropped query's record up to its final end. */
        DROPPED,
        /** As {@link #DROPPED}, for a record that ends at an earlier failure. */
        DROPPED_AFTER_FAILURE,
        /** The query is dropped, and the producer has failed before the end of the record. */
        FAILED_AFTER_DROP,
        /** An earlier release has dropped the query and stored no end, so another replica may have more of the record. */
        DROPPED_WITHOUT_END
    }

    public static StopReason createFailure(String message) {
        return new StopReason(Kind.FAILED, message);
    }

    /** {@code kind} must be one of a dropped query. */
    public static StopReason createDrop(Kind kind, String queryName) {
        return new StopReason(
                kind,
                switch (kind) {
                    case DROPPED -> "query " + queryName + " was dropped";
                    case DROPPED_AFTER_FAILURE ->
                        "the record ends at the failure of query " + queryName + ", after which it was dropped";
                    case FAILED_AFTER_DROP ->
                        "query " + queryName + " failed at the end of its record, and was dropped";
                    case DROPPED_WITHOUT_END -> "the record ends, because query " + queryName + " was dropped";
                    case NONE, FAILED -> throw new IllegalArgumentException("kind " + kind + " is not a drop");
                });
    }

    public boolean isNone() {
        return kind == Kind.NONE;
    }

    public boolean isDrop() {
        return kind != Kind.NONE && kind != Kind.FAILED;
    }

    /** Returns whether no other replica can have further output, so that a subscriber need not wait for them. */
    public boolean endsRecord() {
        return kind == Kind.DROPPED || kind == Kind.DROPPED_AFTER_FAILURE;
    }

    /** Returns whether the query was dropped, and no failure has shortened its record. */
    public boolean isCompleteDrop() {
        return kind == Kind.DROPPED || kind == Kind.DROPPED_WITHOUT_END;
    }
}
