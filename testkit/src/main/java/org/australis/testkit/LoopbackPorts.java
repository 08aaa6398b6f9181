package org.australis.testkit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Finds ports for tests that use real sockets. Test JVMs run in parallel, and a port is unbound until its node has started or while
 * that is stopped, so each JVM takes its ports from a block that it has locked.
 */
public final class LoopbackPorts {
    /** Below the ephemeral range and the ports of local clusters, so that neither takes a port before the test binds it. */
    private static final int END_PORT = 12_000;

    private static final int FIRST_PORT = 2_000;
    private static final int BLOCK_SIZE = 125;

    /** Its position is the first port of the block. The operating system releases it when the JVM exits. */
    private static final FileLock BLOCK_LOCK = lockBlock();

    private static int nextOffset;

    private LoopbackPorts() {}

    /** Returns consecutive ports that are free now. They are returned again only after all others of the block. */
    public static synchronized List<Integer> findFreePorts(int count) {
        for (int attempt = 0; attempt < BLOCK_SIZE && count <= BLOCK_SIZE; attempt++) {
            int offset = nextOffset + count <= BLOCK_SIZE ? nextOffset : 0;
            nextOffset = offset + count;
            int firstPort = (int) BLOCK_LOCK.position() + offset;
            List<Integer> ports =
                    IntStream.range(firstPort, firstPort + count).boxed().toList();
            if (ports.stream().allMatch(LoopbackPorts::canBind)) {
                return ports;
            }
        }
        throw new IllegalStateException(
                "the block at port " + BLOCK_LOCK.position() + " has no " + count + " free ports");
    }

    private static FileLock lockBlock() {
        Path path = Path.of(
                System.getProperty("java.io.tmpdir"), "australis-test-ports-" + System.getProperty("user.name"));
        try {
            FileChannel channel = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            for (int firstPort = FIRST_PORT; firstPort < END_PORT; firstPort += BLOCK_SIZE) {
                FileLock lock = channel.tryLock(firstPort, BLOCK_SIZE, false);
                if (lock != null) {
                    return lock;
                }
            }
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot lock a block of ports in " + path, exception);
        }
        throw new IllegalStateException("other processes have locked all blocks of ports in " + path);
    }

    private static boolean canBind(int port) {
        try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
