package org.australis.connectors.follow;

import java.nio.file.Path;

/** Ends the reading of a followed file before its first record, since bytes may be missing before the file's content. */
public final class BreakException extends RuntimeException {
    private static final long serialVersionUID = 1;

    BreakException(Path path) {
        super("bytes may be missing before the content of " + path);
    }
}
