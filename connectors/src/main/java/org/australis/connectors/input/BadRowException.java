package org.australis.connectors.input;

import org.australis.core.AustralisException;

/** One record has stopped a command. Unlike after other errors of an input, the records after it can be read. */
public final class BadRowException extends AustralisException {
    private static final long serialVersionUID = 1;

    BadRowException(Rejection rejection) {
        super(Code.INVALID, rejection.toString());
    }
}
