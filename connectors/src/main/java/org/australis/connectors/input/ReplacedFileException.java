package org.australis.connectors.input;

import java.nio.file.Path;
import org.australis.core.AustralisException;

/** A followed file has been rotated or rewritten. The rows that were read before are valid. */
public final class ReplacedFileException extends AustralisException {
    private static final long serialVersionUID = 1;

    public ReplacedFileException(Path path, long position) {
        super(
                Code.INVALID,
                path + " was truncated or replaced after " + position
                        + " bytes. Run the command again to continue with the new content");
    }
}
