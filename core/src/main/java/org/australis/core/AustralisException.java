package org.australis.core;

/** An error whose message is meant for the user. It names the position and the cause. */
public class AustralisException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    /** The class of an error. It selects the HTTP status and tells a client whether to retry. */
    public enum Code {
        INVALID,
        NOT_FOUND,
        CONFLICT,
        UNAUTHORIZED,
        LIMIT_EXCEEDED,
        UNAVAILABLE,
        CORRUPT,
        INTERNAL,
        /** The credential is valid, but its role does not permit the request. */
        FORBIDDEN,
        /**
         * A segment's whole span is committed, so its source continues. But it is not acknowledged, because some of its
         * rows could not be compared with the committed ones, which the retention has removed.
         */
        TRIMMED,
        /** A restore may have lost rows of a segment's span, and its source has not asserted that it has all of them. */
        RESTORED
    }

    private final Code code;

    public AustralisException(Code code, String message) {
        super(message);
        this.code = code;
    }

    public AustralisException(Code code, String message, Throwable cause) {
        super(message, cause);
        this.code = code;
    }

    public static AustralisException invalid(String message) {
        return new AustralisException(Code.INVALID, message);
    }

    public static AustralisException corrupt(String message) {
        return new AustralisException(Code.CORRUPT, message);
    }

    public Code code() {
        return code;
    }
}
