package org.australis.connectors.ingest;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.australis.connectors.input.Input;
import org.australis.connectors.input.LinuxPipe;
import org.australis.connectors.input.RowChunk;

/**
 * Reads the anonymous pipe of standard input into a {@link ByteSpool}, but only copies the last line feed. So the pipe begins with a line
 * feed whenever the spool ends with one, also after a kill, unless another program has read from it.
 */
final class AnonymousPipe {
    private static final byte[] LINE_FEED = {'\n'};
    /** Its line ends with a carriage return, since the pipe has no line feed that belongs to it. The other program may have stopped within a line. */
    private static final byte[] LOSS_REPORT = (Input.LOSS_PREFIX + "another program has read from the pipe\r"
                    + Input.FRAGMENT_PREFIX)
            .getBytes(StandardCharsets.UTF_8);

    private final LinuxPipe pipe;
    private final ByteSpool spool;
    /** 1 if the first byte of the pipe is the last one of the spool, and otherwise 0. */
    private int keptByteCount;
    /** The bytes of the current lines that must still leave the pipe. */
    private int remainingByteCount;

    private AnonymousPipe(LinuxPipe pipe, ByteSpool spool) {
        this.pipe = pipe;
        this.spool = spool;
    }

    /** Returns at the end of the input. */
    static void receiveBytes(ByteSpool spool) throws IOException {
        try (LinuxPipe pipe = new LinuxPipe(null)) {
            new AnonymousPipe(pipe, spool).receiveLines();
        }
    }

    private void receiveLines() throws IOException {
        keptByteCount = spool.endsWithLineFeed() ? 1 : 0;
        while (!spool.isStopped()) {
            long startNanos = System.nanoTime();
            int byteCount = pipe.waitForLinesAfter(keptByteCount);
            if (byteCount == LinuxPipe.NO_WRITER) {
                return;
            } else if (byteCount == LinuxPipe.FOREIGN_READ) {
                keptByteCount = 0;
                spool.appendBytes(RowChunk.NO_CONNECTION, LOSS_REPORT, LOSS_REPORT.length);
            } else if (byteCount == 0) {
                spool.recordPoll(startNanos);
            } else {
                appendLines(byteCount);
            }
        }
    }

    private void appendLines(int byteCount) throws IOException {
        boolean keepsLastByte = byteCount > keptByteCount && pipe.isLineFeed(byteCount - 1);
        remainingByteCount = keepsLastByte ? byteCount - 1 : byteCount;
        if (remainingByteCount > 0) {
            spool.appendBytes(RowChunk.NO_CONNECTION, keptByteCount == 0, this::moveBytes);
        }
        if (keepsLastByte && remainingByteCount == 0) {
            spool.appendBytes(RowChunk.NO_CONNECTION, LINE_FEED, LINE_FEED.length);
            keptByteCount = 1;
        }
    }

    /** The kept byte overwrites its copy, so that one system call moves it and its successors. Returns the number of new bytes. */
    private int moveBytes(Path file, long offset) throws IOException {
        int movedCount = pipe.moveBytes(file, offset - keptByteCount, remainingByteCount);
        int overwrittenCount = Math.min(movedCount, keptByteCount);
        remainingByteCount -= movedCount;
        keptByteCount -= overwrittenCount;
        return movedCount - overwrittenCount;
    }
}
