package org.australis.sql.syntax;

import java.util.function.Supplier;
import org.australis.core.AustralisException;

/**
 * A location in SQL text. Lines and columns start at 1.
 *
 * @param origin what the text is, such as "view bright", or empty for the script itself
 */
public record Position(String origin, int line, int column) {
    public static final Position START = new Position("", 1, 1);

    public AustralisException createError(String cause) {
        return createError(AustralisException.Code.INVALID, cause);
    }

    public AustralisException createError(AustralisException.Code code, String cause) {
        return new AustralisException(code, this + ": " + cause);
    }

    /** Runs an action whose errors carry no position, and adds this one. */
    public <T> T locateErrors(Supplier<T> action) {
        try {
            return action.get();
        } catch (AustralisException exception) {
            throw new AustralisException(exception.code(), this + ": " + exception.getMessage(), exception);
        }
    }

    @Override
    public String toString() {
        return (origin.isEmpty() ? "" : origin + ", ") + "line " + line + ", column " + column;
    }
}
