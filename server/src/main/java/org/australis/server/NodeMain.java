package org.australis.server;

import java.nio.file.Path;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.australis.core.AustralisException;
import org.australis.runtime.ClusterDirectory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The process of one node: {@code NodeMain --cluster DIRECTORY --name NODE}. It logs to standard error, and exits with 0
 * on SIGTERM or SIGINT, with 1 on a fatal error or an uncaught exception on any thread, and with 2 on a usage error.
 */
public final class NodeMain {
    /** Everything acknowledged is already durable, so a shutdown that hangs is simply cut short. */
    private static final long SHUTDOWN_TIMEOUT_SECONDS = 5;

    private NodeMain() {}

    public static void main(String[] arguments) {
        if (arguments.length != 4 || !arguments[0].equals("--cluster") || !arguments[2].equals("--name")) {
            System.err.println("usage: NodeMain --cluster DIRECTORY --name NODE");
            System.exit(2);
        }
        runNode(new ClusterDirectory(Path.of(arguments[1])), arguments[3]);
    }

    /** Runs a node and ends the process with it. */
    public static void runNode(ClusterDirectory directory, String nodeName) {
        Properties properties = System.getProperties();
        properties.putIfAbsent("org.slf4j.simpleLogger.showDateTime", "true");
        properties.putIfAbsent("org.slf4j.simpleLogger.dateTimeFormat", "yyyy-MM-dd'T'HH:mm:ss.SSSXXX");
        properties.putIfAbsent("org.slf4j.simpleLogger.showShortLogName", "true");
        properties.putIfAbsent("org.slf4j.simpleLogger.log.org.australis", "info");
        properties.putIfAbsent("org.slf4j.simpleLogger.log.io.microraft", "warn");
        Logger logger = LoggerFactory.getLogger(NodeMain.class);
        int exitCode = 1;
        try {
            CompletableFuture<Void> stopRequest = new CompletableFuture<>();
            Thread.setDefaultUncaughtExceptionHandler((_, error) -> stopRequest.completeExceptionally(error));
            Runtime.getRuntime().addShutdownHook(new Thread(() -> requestStop(stopRequest), "shutdown"));
            NodeServer server = NodeServer.start(directory, nodeName);
            logger.info("node {} is serving {}", nodeName, server.getUrl());
            CompletableFuture.anyOf(stopRequest, server.getTermination()).join();
            server.close();
            logger.info("node {} has stopped", nodeName);
            exitCode = 0;
        } catch (RuntimeException | Error exception) {
            Throwable cause = exception instanceof CompletionException ? exception.getCause() : exception;
            if (cause instanceof AustralisException error && error.code() != AustralisException.Code.INTERNAL) {
                logger.error("node {} cannot run: {}", nodeName, error.getMessage());
            } else {
                logger.error("node {} has failed", nodeName, cause);
            }
        } finally {
            Runtime.getRuntime().halt(exitCode);
        }
    }

    /** Delays the JVM's own exit, so that the main thread can stop the node and choose the exit code. */
    private static void requestStop(CompletableFuture<Void> stopRequest) {
        stopRequest.complete(null);
        try {
            TimeUnit.SECONDS.sleep(SHUTDOWN_TIMEOUT_SECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
