package org.australis.core.io;

import java.io.IOException;
import java.io.UncheckedIOException;

/** A read of existing bytes of an open file has failed, as with EIO from a bad sector. The bytes count as damaged. */
public final class UnreadableDataException extends UncheckedIOException {
    private static final long serialVersionUID = 1;

    public UnreadableDataException(String path, long position, int length, IOException cause) {
        super("cannot read " + length + " bytes at position " + position + " of " + path, cause);
    }
}
