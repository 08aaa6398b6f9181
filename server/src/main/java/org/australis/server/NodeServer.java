package org.australis.server;

import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.australis.client.AustralisClient;
import org.australis.client.source.SourceSender;
import org.australis.client.subscriber.QuerySubscription;
import org.australis.core.config.ClusterConfig;
import org.australis.core.io.Futures;
import org.australis.node.ClusterNode;
import org.australis.runtime.ClusterDirectory;
import org.australis.runtime.JitCompiler;
import org.australis.runtime.ListenAddresses;
import org.australis.runtime.ProcessEnvironment;
import org.australis.runtime.security.ClusterCredentials;
import org.australis.runtime.security.TlsContext;
import org.australis.server.api.ApiRouter;
import org.australis.server.api.LocalNode;
import org.australis.server.backup.BackupService;
import org.australis.server.backup.ClusterRestore;
import org.australis.server.http.HttpServer;
import org.australis.server.postgres.PostgresServer;
import org.australis.server.select.SelectService;
import org.australis.server.select.SelectSession;
import org.australis.transport.Endpoint;
import org.australis.transport.Endpoints;
import org.australis.transport.session.Service;
import org.jspecify.annotations.Nullable;

/** A running node: the cluster's services on the real environment, and the HTTP API. */
public final class NodeServer implements AutoCloseable {
    private final String url;
    private final ProcessEnvironment process;
    private final AustralisClient client;
    private final Endpoint endpoint;
    private final SelectService selects;
    private final ApiRouter router;
    private final HttpServer httpServer;
    private final AdminTokenReloader adminTokenReloader;

    private NodeServer(
            ClusterConfig config,
            String nodeName,
            ClusterDirectory directory,
            @Nullable TlsContext tls,
            ProcessEnvironment process) {
        ClusterCredentials credentials = directory.getCredentials();
        ClusterConfig.Node node = config.getNode(nodeName);
        InetSocketAddress httpAddress = ListenAddresses.parseHttpAddress(node);
        String nodeToken = credentials.readNodeToken(config);
        String adminTokenHash = credentials.readAdminTokenHash();
        this.url = node.url();
        this.process = process;
        endpoint = process.compute(() ->
                        Endpoints.createNode(nodeName, config, process.getEnvironment(), nodeToken, adminTokenHash))
                .join();
        new ConfigReloader(directory, process, endpoint).start();
        ClusterNode clusterNode =
                process.compute(() -> startClusterNode(process, endpoint)).join();
        RestoreTokenWriter.writeWhenIssued(clusterNode.awaitRestoreToken(), directory.getRestoreTokenFile(nodeName));
        client = AustralisClient.attach(process, endpoint);
        NodeMetrics metrics = new NodeMetrics(process, clusterNode);

        selects = new SelectService(process, endpoint, clusterNode.getStoredData());
        process.execute(() ->
                endpoint.messenger().listen(Service.SELECT, session -> new SelectSession(process, selects, session)));
        LocalNode localNode = new LocalNode(process, endpoint, clusterNode, client, selects);
        router = new ApiRouter(
                client, localNode, metrics::formatMetrics, new PostgresServer(localNode, tls)::acceptConnection);
        httpServer = HttpServer.start(
                ListenAddresses.selectAddress(httpAddress.getHostString(), httpAddress.getPort(), tls != null),
                tls,
                endpoint.authenticator(),
                endpoint.heap(),
                router);
        adminTokenReloader =
                new AdminTokenReloader(credentials, hash -> process.execute(() -> clusterNode.setAdminTokenHash(hash)));
    }

    /** Returns once the node has recovered its storage and listens. It may not have reached the catalog yet. */
    public static NodeServer start(ClusterDirectory directory, String nodeName) {
        ClusterConfig config = directory.readConfig();
        TlsContext tls = directory
                .getCredentials()
                .loadTlsContext(config, config.getNode(nodeName).name());
        ClusterRestore.requireNoIncompleteRestore(directory.getDataDirectory(nodeName));
        ProcessEnvironment process =
                ProcessEnvironment.startNode(config, nodeName, directory.getDataDirectory(nodeName), tls);
        try {
            return new NodeServer(config, nodeName, directory, tls, process);
        } catch (RuntimeException exception) {
            process.close();
            throw exception instanceof CompletionException ? Futures.unwrapError(exception) : exception;
        }
    }

    public String getUrl() {
        return url;
    }

    /** Completes when the node has stopped, or fails as soon as a fatal error stops it. */
    public CompletableFuture<Void> getTermination() {
        return process.getTermination().acceptEither(process.getFailureNotice(), _ -> {});
    }

    @Override
    public void close() {
        adminTokenReloader.close();
        selects.close();
        client.close();
        httpServer.close();
        process.close();
    }

    ProcessEnvironment getProcess() {
        return process;
    }

    AustralisClient getClient() {
        return client;
    }

    Endpoint getEndpoint() {
        return endpoint;
    }

    SelectService getSelectService() {
        return selects;
    }

    ApiRouter getRouter() {
        return router;
    }

    private static ClusterNode startClusterNode(ProcessEnvironment process, Endpoint endpoint) {
        ClusterNode node = new ClusterNode(endpoint, NodeMetrics::getHeapUsedBytes);
        // In one region there is no split to prepare for, and a new query on busy cores should get its compiled code
        // soon.
        if (endpoint.config().listRegions().size() > 1) {
            JitCompiler.lowerPriorityWhenWarm(endpoint.scheduler());
        }
        SourceSender.deleteSpools(endpoint.storage());
        QuerySubscription.deleteSpools(endpoint.storage());
        var _ = node.awaitFirstScan().thenRun(HeapPreToucher::startIfEnabled);
        node.start();
        new BackupService(process, endpoint, node).start();
        return node;
    }
}
