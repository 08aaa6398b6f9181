package org.australis.lab.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.australis.core.AustralisException;
import org.australis.core.wire.Json;

/**
 * Reserves loopback ports below the ephemeral range, where no outgoing connection can take the port of a killed node.
 * A reservation is a file per block of ports. It lasts while the launcher or any process of the cluster runs.
 */
final class PortAllocator {
    private static final int FIRST_PORT = 12_000;
    private static final int END_PORT = 32_000;
    private static final int BLOCK_SIZE = 50;
    private static final int BLOCK_COUNT = (END_PORT - FIRST_PORT) / BLOCK_SIZE;

    /** A file lock excludes other processes only. */
    private static final Object THREAD_LOCK = new Object();

    record Reservation(ProcessIdentity launcher, String clusterDirectory) {
        boolean isActive() {
            Path directory = Path.of(clusterDirectory);
            return Files.exists(directory)
                    && (launcher.findProcess().isPresent()
                            || !new ProcessRegistry(directory)
                                    .listRunningNames()
                                    .isEmpty());
        }
    }

    private final Path reservationDirectory;

    /** Uses the directory that all launchers of this user share. */
    PortAllocator() {
        this(Path.of(System.getProperty("user.home"), ".cache", "australis", "ports"));
    }

    PortAllocator(Path reservationDirectory) {
        this.reservationDirectory = reservationDirectory;
    }

    /** Reserves at least {@code count} free ports for the cluster in the existing {@code clusterDirectory}. */
    List<Integer> reservePorts(Path clusterDirectory, int count) throws IOException {
        Files.createDirectories(reservationDirectory);
        Reservation reservation = new Reservation(
                ProcessIdentity.describeProcess(ProcessHandle.current()),
                clusterDirectory.toAbsolutePath().toString());
        synchronized (THREAD_LOCK) {
            try (FileChannel lockFile = FileChannel.open(
                            reservationDirectory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                    var _ = lockFile.lock()) {
                return reserveBlocks(reservation, count);
            }
        }
    }

    private List<Integer> reserveBlocks(Reservation reservation, int count) throws IOException {
        List<Integer> ports = new ArrayList<>();
        int firstBlock = ThreadLocalRandom.current().nextInt(BLOCK_COUNT);
        for (int offset = 0; offset < BLOCK_COUNT && ports.size() < count; offset++) {
            int firstPort = FIRST_PORT + (firstBlock + offset) % BLOCK_COUNT * BLOCK_SIZE;
            Path file = reservationDirectory.resolve(firstPort + ".json");
            if (!isReserved(file)) {
                Files.write(file, Json.encode(reservation));
                IntStream.range(firstPort, firstPort + BLOCK_SIZE)
                        .filter(PortAllocator::canBind)
                        .forEach(ports::add);
            }
        }
        if (ports.size() < count) {
            throw new AustralisException(
                    AustralisException.Code.LIMIT_EXCEEDED,
                    "the cluster needs " + count + " ports from " + FIRST_PORT + " to " + (END_PORT - 1) + ", but only "
                            + ports.size() + " are free");
        }
        return ports;
    }

    private static boolean isReserved(Path file) throws IOException {
        // An empty file is left by a launcher that was killed during the write.
        return Files.exists(file)
                && Files.size(file) > 0
                && Json.decode(Files.readAllBytes(file), Reservation.class).isActive();
    }

    private static boolean canBind(int port) {
        try (ServerSocket socket = new ServerSocket()) {
            socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
            return true;
        } catch (IOException exception) {
            return false;
        }
    }
}
