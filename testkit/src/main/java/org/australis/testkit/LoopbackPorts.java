package org.australis.testkit;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Finds ports for tests that use real sockets. */
public final class LoopbackPorts {
    /** Below the ephemeral range and the ports of local clusters, so that neither takes a port before the test binds it. */
    private static final int FIRST_PORT = 8_000;

    private static final int PORT_COUNT = 4_000;

    private LoopbackPorts() {}

    /** Returns consecutive ports that are free now. The search starts at random, since test JVMs run in parallel. */
    public static List<Integer> findFreePorts(int count) {
        return new Random()
                .ints(PORT_COUNT, FIRST_PORT, FIRST_PORT + PORT_COUNT - count)
                .mapToObj(first -> IntStream.range(first, first + count).boxed().toList())
                .filter(ports -> ports.stream().allMatch(LoopbackPorts::canBind))
                .findFirst()
                .orElseThrow();
    }

    private static boolean canBind(int port) {
        try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
