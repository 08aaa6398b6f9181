package org.australis.connectors.input;

import java.util.List;
import org.australis.core.AustralisException;

/** An error of a whole pipe, with the lines that have left the pipe and are in no chunk. */
public final class UnconvertedLinesException extends AustralisException {
    private static final long serialVersionUID = 1;

    private final transient List<Rejection> rejections;

    UnconvertedLinesException(AustralisException cause, List<Rejection> rejections) {
        super(cause.code(), String.valueOf(cause.getMessage()), cause);
        this.rejections = rejections;
    }

    public List<Rejection> getRejections() {
        return rejections;
    }
}
