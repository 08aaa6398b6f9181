package org.australis.connectors.listen;

import java.io.IOException;
import java.net.BindException;
import java.net.ConnectException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.australis.runtime.Directories;
import org.jspecify.annotations.Nullable;

/** A Unix socket that has mode 600 from the moment that its path exists. */
final class UnixListener extends ConnectionListener {
    private static final int FILE_TYPE_MASK = 0xF000;
    private static final int SOCKET_FILE_TYPE = 0xC000;

    private final Path path;
    private final String url;

    UnixListener(ListenAddress address, Consumer<String> messages) throws IOException {
        super(bindServer(((UnixDomainSocketAddress) address.socketAddress()).getPath()), messages);
        path = ((UnixDomainSocketAddress) address.socketAddress()).getPath();
        url = address.formatUrl(address.socketAddress());
    }

    private static ServerSocketChannel bindServer(Path path) throws IOException {
        deleteStaleSocket(path);
        // A bind applies the umask, so it happens in a private directory. Its name is short, since an address has about
        // 100 bytes.
        Path directory = Files.createDirectory(
                path.resolveSibling(
                        "." + Integer.toHexString(ThreadLocalRandom.current().nextInt())),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        ServerSocketChannel server = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
        try {
            Path boundPath = directory.resolve("s");
            server.bind(UnixDomainSocketAddress.of(boundPath), BACKLOG);
            Files.setPosixFilePermissions(boundPath, PosixFilePermissions.fromString("rw-------"));
            Files.createLink(path, boundPath);
            return server;
        } catch (IOException exception) {
            server.close();
            throw exception;
        } finally {
            Directories.deleteRecursively(directory);
        }
    }

    @Override
    public String getUrl() {
        return url;
    }

    @Override
    @Nullable
    TlsSession prepareConnection(SocketChannel channel) {
        return null;
    }

    @Override
    public void close() throws IOException {
        try {
            Files.deleteIfExists(path);
        } finally {
            super.close();
        }
    }

    /** Deletes {@code path} only if it is the socket of a process that has ended. */
    private static void deleteStaleSocket(Path path) throws IOException {
        if (Files.exists(path)
                && ((int) Files.getAttribute(path, "unix:mode", LinkOption.NOFOLLOW_LINKS) & FILE_TYPE_MASK)
                        == SOCKET_FILE_TYPE) {
            try (SocketChannel _ = SocketChannel.open(UnixDomainSocketAddress.of(path))) {
                throw new BindException("another process listens on it");
            } catch (ConnectException _) {
                Files.delete(path);
            }
        }
    }
}
