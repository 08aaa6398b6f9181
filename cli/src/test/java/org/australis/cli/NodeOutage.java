package org.australis.cli;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import org.australis.runtime.ClusterDirectory;
import org.australis.server.NodeServer;

/** Stops and starts the node of {@link SingleNodeFixture}. Sockets that accept nothing keep its ports from the tests of other processes. */
final class NodeOutage {
    private final List<ServerSocket> portReservations = new ArrayList<>();
    private boolean isNodeStopped;

    boolean isNodeStopped() {
        return isNodeStopped;
    }

    void stopNode() throws IOException {
        if (!isNodeStopped) {
            SingleNodeFixture.node.close();
            isNodeStopped = true;
            int port = new ClusterDirectory(SingleNodeFixture.directory)
                    .readConfig()
                    .getNode("r01-n01")
                    .port();
            portReservations.add(new ServerSocket(port, 0, InetAddress.getLoopbackAddress()));
            portReservations.add(new ServerSocket(port + 1, 0, InetAddress.getLoopbackAddress()));
        }
    }

    void startNode() throws IOException {
        if (isNodeStopped) {
            while (!portReservations.isEmpty()) {
                portReservations.removeLast().close();
            }
            SingleNodeFixture.node = NodeServer.start(new ClusterDirectory(SingleNodeFixture.directory), "r01-n01");
            isNodeStopped = false;
        }
    }
}
