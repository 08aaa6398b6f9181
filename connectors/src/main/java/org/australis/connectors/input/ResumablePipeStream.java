package org.australis.connectors.input;

import java.io.ByteArrayInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;

/**
 * A pipe that may outlive this process. It keeps the incomplete last line of each read in a file, and begins with the line
 * that its predecessor has left there. The file is not synced, since no pipe survives a power loss.
 */
public final class ResumablePipeStream extends FilterInputStream {
    private final Path fragmentFile;
    private final ByteArrayInputStream recoveredFragment;
    private boolean hasFragment;

    /** {@code pipe} must not be buffered. */
    public ResumablePipeStream(InputStream pipe, Path fragmentFile) throws IOException {
        super(pipe);
        this.fragmentFile = fragmentFile;
        hasFragment = Files.exists(fragmentFile);
        recoveredFragment = new ByteArrayInputStream(hasFragment ? Files.readAllBytes(fragmentFile) : new byte[0]);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
        if (recoveredFragment.available() > 0) {
            return recoveredFragment.read(buffer, offset, length);
        }
        int count = in.read(buffer, offset, length);
        int end = offset + Math.max(count, 0);
        int fragmentStart = end;
        while (fragmentStart > offset && buffer[fragmentStart - 1] != '\n' && buffer[fragmentStart - 1] != '\r') {
            fragmentStart--;
        }
        if (fragmentStart < end) {
            Files.write(
                    fragmentFile,
                    Arrays.copyOfRange(buffer, fragmentStart, end),
                    StandardOpenOption.CREATE,
                    fragmentStart == offset ? StandardOpenOption.APPEND : StandardOpenOption.TRUNCATE_EXISTING);
        } else if (hasFragment) {
            Files.deleteIfExists(fragmentFile);
        }
        hasFragment = fragmentStart < end;
        return count;
    }
}
