package org.australis.connectors.input;

import java.nio.file.Path;
import org.australis.core.AustralisException;

/** A followed file has been rotated or rewritten. The rows that were read before are valid. */
public final class ReplacedFileException extends AustralisException {
    private static final long serialVersionUID = 1;

    private final boolean isReadToEnd;
    private final long minSuccessorMillis;

    /** The file may have had content after {@code position}. */
    public ReplacedFileException(Path path, long position) {
        this(path, position, false, Long.MIN_VALUE);
    }

    ReplacedFileException(Path path, long position, boolean isReadToEnd, long minSuccessorMillis) {
        super(
                Code.INVALID,
                path + " was truncated or replaced after " + position
                        + " bytes. Run the command again to continue with the new content");
        this.isReadToEnd = isReadToEnd;
        this.minSuccessorMillis = minSuccessorMillis;
    }

    public boolean isReadToEnd() {
        return isReadToEnd;
    }

    /** Returns a lower bound on the modification time of every file that has had the path since. */
    public long getMinSuccessorMillis() {
        return minSuccessorMillis;
    }
}
