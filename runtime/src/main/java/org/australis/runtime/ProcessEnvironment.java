package org.australis.runtime;

import java.net.InetAddress;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.australis.core.AustralisException;
import org.australis.core.config.ClusterConfig;
import org.australis.core.io.BootMemory;
import org.australis.core.io.BootRegisters;
import org.australis.core.io.Capacities;
import org.australis.core.io.Clock;
import org.australis.core.io.Environment;
import org.australis.core.io.Storage;
import org.australis.core.io.Timeouts;
import org.australis.runtime.security.TlsContext;
import org.jspecify.annotations.Nullable;

/**
 * The real {@link Environment} of one node or client, on one thread. This class is thread-safe; the environment is for
 * code that runs through {@link #execute} or {@link #submit}.
 *
 * <p>An exception or error that escapes a task, an {@code OutOfMemoryError} or a failed fsync stops the loop and fails
 * {@link #getTermination} and all calls. A node's process then exits; a client's does not.
 */
public final class ProcessEnvironment implements AutoCloseable {
    private final NettyEventLoop loop;
    private final TcpTransport transport;
    private final Environment environment;
    private final @Nullable WriteBehindStorage nodeStorage;
    private final CompletableFuture<Void> termination;
    private final Set<CompletableFuture<?>> pendingResults = ConcurrentHashMap.newKeySet();
    private final Set<LockedStorage> openStorages = ConcurrentHashMap.newKeySet();

    private ProcessEnvironment(
            ClusterConfig config,
            TcpTransport.Identity identity,
            Path dataDirectory,
            BootMemory bootMemory,
            Runnable releaseDirectory) {
        Clock clock = new SystemClock();
        loop = new NettyEventLoop(identity.name(), clock);
        Storage storage;
        Runnable closeStorage;
        if (identity.isNode()) {
            nodeStorage = new WriteBehindStorage(
                    dataDirectory,
                    new StorageThread(loop),
                    identity.name(),
                    clock,
                    WriteBehindStorage.Limits.deriveFromHeap(Capacities.DEFAULT.heapBytes()),
                    UnaryOperator.identity());
            storage = nodeStorage;
            closeStorage = nodeStorage::close;
        } else {
            FileStorage clientStorage = new FileStorage(dataDirectory, new StorageThread(loop), identity.name());
            nodeStorage = null;
            storage = clientStorage;
            closeStorage = clientStorage::close;
        }
        HostResolver resolver = new HostResolver(
                config.nodes().stream().map(ClusterConfig.Node::host).toList(), InetAddress::getAllByName);
        transport = new TcpTransport(loop, config, identity, resolver);
        BootRegisters bootRegisters =
                bootMemory instanceof TmpfsBootMemory tmpfs ? tmpfs.openRegisters() : BootRegisters.NONE;
        environment = new Environment(
                clock,
                loop,
                transport,
                storage,
                bootMemory,
                bootRegisters,
                new SecureRandom(),
                identity.isNode() ? Capacities.DEFAULT.reserveNodeObjects() : Capacities.DEFAULT,
                Timeouts.DEFAULT);
        termination = loop.getTermination().whenComplete((_, _) -> {
            pendingResults.forEach(this::failAsClosed);
            List.copyOf(openStorages).forEach(LockedStorage::close);
            resolver.close();
            bootRegisters.close();
            closeStorage.run();
            releaseDirectory.run();
        });
        loop.start();
    }

    /** Starts a node of a cluster without TLS. */
    public static ProcessEnvironment startNode(ClusterConfig config, String nodeName, Path dataDirectory) {
        return startNode(config, nodeName, dataDirectory, null);
    }

    /** Locks a node's data directory and starts its loop. */
    public static ProcessEnvironment startNode(
            ClusterConfig config, String nodeName, Path dataDirectory, @Nullable TlsContext tls) {
        var identity =
                new TcpTransport.Identity(nodeName, config.getNode(nodeName).region(), true, tls);
        DirectoryLock lock = DirectoryLock.acquire(dataDirectory);
        CopyDetector.recordCopy(dataDirectory);
        return new ProcessEnvironment(
                config,
                identity,
                dataDirectory,
                TmpfsBootMemory.open(TmpfsBootMemory.DEFAULT_MOUNT, dataDirectory),
                lock::close);
    }

    /** Starts a client of a cluster without TLS. */
    public static ProcessEnvironment startClient(ClusterConfig config, String clientName, String region) {
        return startClient(config, clientName, region, null);
    }

    /** Starts a client's loop. Its storage is a temporary directory, which is deleted on close. */
    public static ProcessEnvironment startClient(
            ClusterConfig config, String clientName, String region, @Nullable TlsContext tls) {
        if (!config.listRegions().contains(region)) {
            throw new AustralisException(
                    AustralisException.Code.NOT_FOUND,
                    "the cluster has no region '" + region + "'; its regions are " + config.listRegions());
        }
        TemporaryDirectory directory = TemporaryDirectory.create(Path.of(System.getProperty("java.io.tmpdir")));
        var identity = new TcpTransport.Identity(clientName, region, false, tls);
        return new ProcessEnvironment(config, identity, directory.path(), BootMemory.NONE, directory::close);
    }

    /** Makes later connections use the nodes of {@code config}; see {@link ClusterConfig#adoptNodes}. Call it on the loop. */
    public void updateAddresses(ClusterConfig config) {
        transport.updateAddresses(config);
    }

    public Environment getEnvironment() {
        return environment;
    }

    /** Creates {@code directory} if needed and locks it, at most until the loop stops. Throws CONFLICT if it is locked. */
    public LockedStorage openStorage(Path directory) {
        LockedStorage storage = new LockedStorage(directory, loop, openStorages::remove);
        openStorages.add(storage);
        return storage;
    }

    public LoopStatistics getLoopStatistics() {
        return loop.getStatistics();
    }

    /** For the loop's thread only. */
    public int getQueueLength(LoopQueue queue) {
        return loop.getQueueLength(queue);
    }

    /** Only a node has these. */
    public StorageStatistics getStorageStatistics() {
        return Objects.requireNonNull(nodeStorage).getStatistics();
    }

    /** Captures existing files of a node's storage. Call it on the loop. */
    public CompletableFuture<FileSnapshot> takeSnapshot(List<String> paths) {
        return Objects.requireNonNull(nodeStorage).takeSnapshot(paths);
    }

    public boolean isLoopThread() {
        return loop.isLoopThread();
    }

    /** Runs a task on the loop, after the tasks that this thread has submitted. A stopped loop drops it. */
    public void execute(Runnable task) {
        loop.post(task);
    }

    /**
     * Starts an operation on the loop. The result fails with what the operation throws or fails with, or with
     * UNAVAILABLE when the loop stops. Cancelling the result cancels the operation's future, on the loop.
     */
    @SuppressWarnings({"FutureReturnValueIgnored", "UndefinedEquals"}) // Futures are chained and compared by identity.
    public <T> CompletableFuture<T> submit(Supplier<CompletableFuture<T>> operation) {
        Submission<T> result = new Submission<>();
        pendingResults.add(result);
        if (loop.getTermination().isDone()) {
            failAsClosed(result);
        }
        loop.post(() -> {
            try {
                result.operationFuture = operation.get();
                result.operationFuture.whenComplete(result);
            } catch (RuntimeException | LinkageError | AssertionError | StackOverflowError error) {
                result.completeExceptionally(error);
            }
        });
        return result;
    }

    /** Computes a value on the loop. */
    public <T> CompletableFuture<T> compute(Supplier<T> computation) {
        return submit(() -> CompletableFuture.completedFuture(computation.get()));
    }

    /** Completes when the loop has stopped and released its sockets and files; exceptionally after a fatal error. */
    public CompletableFuture<Void> getTermination() {
        return termination.copy();
    }

    /** Fails at a fatal error without waiting for the syncs in progress, which may hang. It never completes normally. */
    public CompletableFuture<Void> getFailureNotice() {
        return loop.getFailureNotice().copy();
    }

    /** Runs the tasks submitted so far and stops the loop. Waits for that, except on the loop's own thread. */
    @Override
    public void close() {
        loop.post(loop::stop);
        if (!isLoopThread()) {
            termination.exceptionally(_ -> null).join();
        }
    }

    /** The result of {@link #submit}, and the callback of the operation's future. It is one object, since a source can have millions. */
    @SuppressWarnings("UndefinedEquals") // Futures are compared by identity.
    private final class Submission<T> extends CompletableFuture<T> implements BiConsumer<T, @Nullable Throwable> {
        /** Only the loop uses it. */
        private @Nullable CompletableFuture<T> operationFuture;

        @Override
        public void accept(T value, @Nullable Throwable error) {
            if (error == null) {
                complete(value);
            } else {
                completeExceptionally(error);
            }
        }

        @Override
        public boolean complete(T value) {
            pendingResults.remove(this);
            return super.complete(value);
        }

        @Override
        public boolean completeExceptionally(Throwable error) {
            pendingResults.remove(this);
            return super.completeExceptionally(error);
        }

        @Override
        public boolean cancel(boolean mayInterruptIfRunning) {
            pendingResults.remove(this);
            boolean isCancelled = super.cancel(mayInterruptIfRunning);
            if (isCancelled) {
                loop.post(() -> {
                    if (operationFuture != null) {
                        operationFuture.cancel(false);
                    }
                });
            }
            return isCancelled;
        }
    }

    private void failAsClosed(CompletableFuture<?> result) {
        CompletableFuture<Void> loopTermination = loop.getTermination();
        Throwable cause = loopTermination.isCompletedExceptionally() ? loopTermination.exceptionNow() : null;
        result.completeExceptionally(
                cause == null
                        ? new AustralisException(AustralisException.Code.UNAVAILABLE, "the event loop is closed")
                        : new AustralisException(
                                AustralisException.Code.UNAVAILABLE,
                                "the event loop failed: " + cause.getMessage(),
                                cause));
    }
}
