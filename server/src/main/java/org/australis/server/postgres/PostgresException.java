package org.australis.server.postgres;

import org.australis.core.AustralisException;

/** An error that drivers recognize by its SQLSTATE. */
final class PostgresException extends AustralisException {
    private static final long serialVersionUID = 1L;

    private final String sqlState;
    private final String routine;

    private PostgresException(Code code, String sqlState, String routine, String message) {
        super(code, message);
        this.sqlState = sqlState;
        this.routine = routine;
    }

    static PostgresException createCancellation() {
        return new PostgresException(Code.UNAVAILABLE, "57014", "", "canceling statement due to user request");
    }

    static PostgresException createUnsupportedError(String message) {
        return new PostgresException(Code.INVALID, "0A000", "", message);
    }

    static PostgresException createReadOnlyError(String commandTag) {
        return new PostgresException(
                Code.FORBIDDEN, "25006", "", "cannot execute " + commandTag + " in a read-only transaction");
    }

    /** The JDBC driver prepares the statement again after an error of this routine. */
    static PostgresException createStaleStatementError() {
        return new PostgresException(
                Code.INVALID,
                "0A000",
                "RevalidateCachedQuery",
                "the result's columns differ from the description of the prepared statement; prepare it again, and cast its parameters");
    }

    String getSqlState() {
        return sqlState;
    }

    /** Returns the function of PostgreSQL that reports this error, or empty if no driver reads it. */
    String getRoutine() {
        return routine;
    }
}
