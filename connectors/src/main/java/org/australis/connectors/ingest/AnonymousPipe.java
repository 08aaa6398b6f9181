package org.australis.connectors.ingest;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.australis.connectors.input.Input;
import org.australis.connectors.input.LinuxPipe;
import org.australis.connectors.input.RowChunk;

/**
 * Reads the anonymous pipe of standard input into a {@link ByteSpool}, but only copies the last line terminator. So the pipe begins with a
 * terminator whenever the spool ends with one, also after a kill, unless another program has read from it.
 */
final class AnonymousPipe {
    /** It makes the line before it a bad row. */
    private static final String BROKEN_LINE_END = "\0\r";
    /** The other program may have stopped within a line. It ends with a NUL, which shows a later run that no byte is kept. */
    private static final String LOSS_REPORT =
            Input.LOSS_PREFIX + "another program has read from the pipe\r" + Input.FRAGMENT_PREFIX;

    private final LinuxPipe pipe;
    private final ByteSpool spool;
    /** 1 if the first byte of the pipe is the last one of the spool, and otherwise 0. */
    private int keptByteCount;
    /** The terminator that {@link #keptByteCount} counts. */
    private byte keptByte;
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
        resumeSpool();
        while (!spool.isStopped()) {
            long startNanos = System.nanoTime();
            int byteCount = pipe.waitForLinesAfter(keptByteCount);
            if (byteCount == LinuxPipe.FOREIGN_READ
                    || (keptByteCount > 0 && keptByte == '\n' && pipe.getPeekedByte(0) == '\r')) {
                reportLoss("");
            } else if (byteCount == LinuxPipe.NO_WRITER) {
                return;
            } else if (byteCount == 0) {
                spool.recordPoll(startNanos);
            } else {
                appendLines(byteCount);
            }
        }
    }

    /** A spool that ends within a line was killed before it got the copy of the terminator, which is then the pipe's first byte. */
    private void resumeSpool() throws IOException {
        byte lastByte = spool.readLastByte();
        if (LinuxPipe.isTerminator(lastByte)) {
            keptByte = lastByte;
            keptByteCount = 1;
        } else if (lastByte != 0 && pipe.waitForLinesAfter(1) == LinuxPipe.FOREIGN_READ) {
            reportLoss(BROKEN_LINE_END);
        } else if (lastByte != 0) {
            copyTerminator(pipe.getPeekedByte(0));
        }
    }

    private void reportLoss(String prefix) throws IOException {
        keptByteCount = 0;
        byte[] report = (prefix + LOSS_REPORT).getBytes(StandardCharsets.UTF_8);
        spool.appendBytes(RowChunk.NO_CONNECTION, report, report.length);
    }

    private void copyTerminator(byte terminator) throws IOException {
        spool.appendBytes(RowChunk.NO_CONNECTION, new byte[] {terminator}, 1);
        keptByte = terminator;
        keptByteCount = 1;
    }

    private void appendLines(int byteCount) throws IOException {
        boolean keepsLastByte = byteCount > keptByteCount && LinuxPipe.isTerminator(pipe.getPeekedByte(byteCount - 1));
        remainingByteCount = keepsLastByte ? byteCount - 1 : byteCount;
        if (remainingByteCount > 0) {
            spool.appendBytes(RowChunk.NO_CONNECTION, keptByteCount == 0, this::moveBytes);
        }
        if (keepsLastByte && remainingByteCount == 0) {
            copyTerminator(pipe.getPeekedByte(byteCount - 1));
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
