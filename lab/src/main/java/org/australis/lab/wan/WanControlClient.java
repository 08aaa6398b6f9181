package org.australis.lab.wan;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import org.australis.core.AustralisException;
import org.australis.core.wire.Json;

/** Sends commands to a running emulator. */
public record WanControlClient(int port, String token) {
    /** Returns when the command is in effect. */
    public WanStatistics sendCommand(WanCommand command) {
        byte[] responseBytes;
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            socket.setSoTimeout(WanControlServer.TIMEOUT_MILLIS);
            socket.getOutputStream().write(Json.encode(new WanControlServer.Request(token, command)));
            socket.shutdownOutput();
            responseBytes = socket.getInputStream().readNBytes(WanControlServer.MAX_MESSAGE_BYTES);
        } catch (IOException exception) {
            throw new AustralisException(
                    AustralisException.Code.UNAVAILABLE,
                    "the WAN emulator does not answer on control port " + port + ": " + exception.getMessage(),
                    exception);
        }
        WanControlServer.Response response = Json.decode(responseBytes, WanControlServer.Response.class);
        if (response.statistics() == null) {
            throw new AustralisException(response.errorCode(), response.errorMessage());
        }
        return response.statistics();
    }

    @Override
    public String toString() {
        return "WanControlClient[port=" + port + "]";
    }
}
