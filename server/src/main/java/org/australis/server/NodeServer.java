package org.australis.server;

import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.australis.client.AustralisClient;
import org.australis.client.source.SourceSender;
import org.australis.client.subscriber.QuerySubscription;
import org.australis.cluster.ClusterNode;
import org.australis.cluster.metadata.TableEntry;
import org.australis.core.AustralisException;
import org.australis.core.config.ClusterConfig;
import org.australis.core.schema.TableDefinition;
import org.australis.protocol.Endpoint;
import org.australis.protocol.Endpoints;
import org.australis.protocol.admin.Futures;
import org.australis.protocol.security.BearerToken;
import org.australis.runtime.ClusterDirectory;
import org.australis.runtime.ListenAddresses;
import org.australis.runtime.ProcessEnvironment;
import org.australis.server.api.ApiRouter;
import org.australis.server.http.HttpServer;

/** A running node: the cluster's services on the real environment, and the HTTP API. */
public final class NodeServer implements AutoCloseable {
    private final String url;
    private final ProcessEnvironment process;
    private final AustralisClient client;
    private final HttpServer httpServer;

    private NodeServer(ClusterConfig config, String nodeName, String token, ProcessEnvironment process) {
        ClusterConfig.Node node = config.getNode(nodeName);
        InetSocketAddress httpAddress = resolveHttpAddress(node);
        this.url = node.url();
        this.process = process;
        Endpoint endpoint = process.compute(() -> Endpoints.createNode(
                        nodeName, config, process.getEnvironment(), token, BearerToken.hashSecret(token)))
                .join();
        ClusterNode clusterNode =
                process.compute(() -> startClusterNode(endpoint)).join();
        client = AustralisClient.attach(process, endpoint);
        NodeMetrics metrics = new NodeMetrics(process, clusterNode);
        httpServer = HttpServer.start(
                httpAddress,
                token,
                new ApiRouter(client, table -> getTableDefinition(clusterNode, table), metrics::formatMetrics));
    }

    /** Returns once the node has recovered its storage and listens. It may not have reached the catalog yet. */
    public static NodeServer start(ClusterDirectory directory, String nodeName) {
        ClusterConfig config = directory.readConfig();
        String token = directory.readToken();
        ProcessEnvironment process =
                ProcessEnvironment.startNode(config, nodeName, directory.getDataDirectory(nodeName));
        try {
            return new NodeServer(config, nodeName, token, process);
        } catch (RuntimeException exception) {
            process.close();
            throw exception instanceof CompletionException ? Futures.unwrapError(exception) : exception;
        }
    }

    public String getUrl() {
        return url;
    }

    /** Completes when the node has stopped; exceptionally if a fatal error stopped it. */
    public CompletableFuture<Void> getTermination() {
        return process.getTermination();
    }

    @Override
    public void close() {
        client.close();
        httpServer.close();
        process.close();
    }

    /** Reads the local catalog first, because a description also lists all of the table's streams. */
    private TableDefinition getTableDefinition(ClusterNode clusterNode, String table) {
        return process.compute(() -> Optional.ofNullable(
                        clusterNode.getCatalog().getSnapshot().find(TableEntry.KIND, table)))
                .join()
                .map(TableEntry::definition)
                .orElseGet(() -> client.describeTable(table).definition());
    }

    private static ClusterNode startClusterNode(Endpoint endpoint) {
        SourceSender.deleteSpools(endpoint.storage());
        QuerySubscription.deleteSpools(endpoint.storage());
        ClusterNode node = new ClusterNode(endpoint, NodeMetrics::getHeapUsedBytes);
        node.start();
        return node;
    }

    private static InetSocketAddress resolveHttpAddress(ClusterConfig.Node node) {
        String message = "'url' of node '" + node.name() + "' is '" + node.url() + "'; expected http://HOST:PORT";
        try {
            URI uri = new URI(node.url());
            if (!"http".equals(uri.getScheme()) || uri.getHost() == null || uri.getPort() <= 0) {
                throw AustralisException.invalid(message);
            }
            return ListenAddresses.resolveLoopback(uri.getHost(), uri.getPort());
        } catch (URISyntaxException | IllegalArgumentException exception) {
            throw new AustralisException(AustralisException.Code.INVALID, message, exception);
        }
    }
}
