package org.australis.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.Set;
import org.australis.core.io.UnreadableDataException;

/** Tells a file whose inode is damaged from one that cannot be opened now, as at the limit of descriptors. */
final class OpenErrors {
    /** EIO, EBADMSG and EUCLEAN. The JDK reports only the text of the C library. Any other text, also a translation, is no proof of damage. */
    private static final Set<String> DAMAGE_REASONS =
            Set.of("Input/output error", "I/O error", "Bad message", "Structure needs cleaning");

    private OpenErrors() {}

    /** Returns the error of a read for which {@code path} could not be opened. */
    static UncheckedIOException createReadError(Path path, long position, int length, IOException cause) {
        return cause instanceof FileSystemException exception
                        && DAMAGE_REASONS.contains(String.valueOf(exception.getReason()))
                ? new UnreadableDataException(path.toString(), position, length, cause)
                : new UncheckedIOException("cannot open " + path, cause);
    }
}
