package org.australis.client;

import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import org.australis.client.admin.AdminClient;
import org.australis.client.subscriber.QueryListener;
import org.australis.client.subscriber.RecordCursor;
import org.australis.client.subscriber.RecordLeaseRenewer;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.config.ClusterConfig;
import org.australis.core.io.Environment;
import org.australis.core.schema.TableDefinition;
import org.australis.protocol.RpcMethod;
import org.australis.protocol.admin.AdminMethods.QueryDescription;
import org.australis.protocol.admin.AdminMethods.StatementResult;
import org.australis.protocol.admin.AdminMethods.TableDescription;
import org.australis.protocol.admin.ClusterStatus;
import org.australis.protocol.admin.NodeMethods;
import org.australis.protocol.security.BearerToken;
import org.australis.protocol.security.Principal;
import org.australis.protocol.security.QueryGrant;
import org.australis.protocol.security.Role;
import org.australis.runtime.ClusterDirectory;
import org.australis.runtime.ProcessEnvironment;
import org.australis.runtime.security.SecretFiles;
import org.australis.transport.Endpoint;
import org.australis.transport.Endpoints;
import org.australis.transport.SubscriberMemory;
import org.australis.transport.session.Session;
import org.jspecify.annotations.Nullable;

/**
 * A thread-safe connection to a cluster. All its sources and subscriptions share one event loop. Methods block until
 * they have a result and throw {@link AustralisException}, so a listener must not call those that wait for the cluster.
 */
public final class AustralisClient implements AutoCloseable {
    private static final long DEFAULT_MAX_UNACKNOWLEDGED_BYTES = 64L << 20;

    private final ClientLoop loop;
    private final Endpoint endpoint;
    private final AdminClient admin;
    private final boolean ownsProcess;
    private final SubscriberMemory memory;
    /** The close method of each open source and subscription. */
    private final Map<Object, Runnable> openResources = new ConcurrentHashMap<>();

    private AustralisClient(ClientLoop loop, Endpoint endpoint, boolean ownsProcess) {
        this.loop = loop;
        this.endpoint = endpoint;
        this.ownsProcess = ownsProcess;
        // An application may read its subscribers in any order, so none of them may wait for another.
        memory = ownsProcess ? SubscriberMemory.createUnlimited() : new SubscriberMemory(endpoint.heap());
        admin = loop.await(loop.process().compute(() -> new AdminClient(endpoint)));
    }

    /** Creates a client in {@code region}. Connections open on first use. */
    public static AustralisClient connect(ClusterDirectory directory, String region) {
        return connect(directory, region, "client");
    }

    /** {@code clientName} appears in the nodes' logs, and is the SOCKS5 user name under WAN emulation. */
    public static AustralisClient connect(ClusterDirectory directory, String region, String clientName) {
        return connect(directory, region, clientName, directory.readToken());
    }

    /** Presents {@code token} instead of the directory's {@code admin.token}. */
    public static AustralisClient connect(ClusterDirectory directory, String region, String clientName, String token) {
        ClusterConfig config = directory.readConfig();
        ProcessEnvironment process = ProcessEnvironment.startClient(
                config, clientName, region, directory.getCredentials().loadTlsContext(config, null));
        ClientLoop loop = new ClientLoop(process);
        Endpoint endpoint = loop.await(process.compute(() -> {
            Environment environment = process.getEnvironment();
            String name = clientName + "-"
                    + HexFormat.of().toHexDigits(environment.random().nextLong());
            return Endpoints.createClient(name, region, config, environment, token);
        }));
        return new AustralisClient(loop, endpoint, true);
    }

    /** Creates a client on a node's own endpoint. Closing it leaves the node's loop running. */
    public static AustralisClient attach(ProcessEnvironment process, Endpoint endpoint) {
        return new AustralisClient(new ClientLoop(process), endpoint, false);
    }

    /** Starts one SELECT or DESCRIBE, and waits until a node has checked it. */
    public SelectResult select(String sql) {
        if (sql.length() > Session.MAX_CLIENT_MESSAGE_BYTES / 4) {
            throw new AustralisException(
                    AustralisException.Code.LIMIT_EXCEEDED,
                    "a SELECT has at most " + Session.MAX_CLIENT_MESSAGE_BYTES / 4 + " characters");
        }
        String node = loop.call(admin::selectNode);
        SelectResult result = new SelectResult(loop, openResources::remove);
        openResources.put(result, result::close);
        result.start(endpoint, node, sql);
        try {
            var _ = result.getSchema();
        } catch (AustralisException error) {
            result.close();
            throw error;
        }
        return result;
    }

    /** Runs statements other than SELECT in order, up to the first error. After UNAVAILABLE, any prefix may have taken effect. */
    public List<StatementResult> executeSql(String sql) {
        return loop.call(() -> admin.executeSql(sql)).results();
    }

    public ClusterStatus getStatus() {
        return getStatus("");
    }

    /** Returns the status of one query, or of the whole cluster if {@code query} is empty. */
    public ClusterStatus getStatus(String query) {
        return loop.call(() -> admin.getStatus(query));
    }

    /** Returns the reasons why {@code nodes} must not be stopped together now, or none if that is safe. */
    public List<String> checkStop(List<String> nodes) {
        return loop.call(() -> admin.checkStop(nodes)).reasons();
    }

    public List<NodeMethods.NodeDescription> listNodes() {
        return loop.call(admin::listNodes).nodes();
    }

    /** Starts further moves towards the placement that new queries would get. Returns the queries for which it must be repeated. */
    public List<String> regroupQueries() {
        return loop.call(admin::regroupQueries).pendingQueries();
    }

    /** Drains, reactivates or removes a node. The replicas of a draining node move in the background. */
    public void setNodeState(String node, NodeMethods.NodeState state) {
        loop.call(() -> admin.setNodeState(node, state));
    }

    /** Removes a drained node or, with {@code force}, a draining one that is down, whose fragment replicas are then lost. */
    public void removeNode(String node, boolean force) {
        loop.call(() -> admin.setNodeState(node, NodeMethods.NodeState.REMOVED, force));
    }

    /** Makes a rebooted catalog voter vote without the silent voters. Returns what it still waits for, or empty. */
    public String forceVote(String node) {
        return loop.call(() -> admin.forceVote(node)).remainingWait();
    }

    /** Lets a restored cluster accept input and all tokens again. Returns false if it was not held. */
    public boolean releaseCluster() {
        return loop.call(admin::releaseCluster).wasHeld();
    }

    /** Calls one node once. It is for the commands of the same release, and not a stable interface. */
    public <Q, R> R callNode(String node, RpcMethod<Q, R> method, Q request, Duration timeout) {
        return loop.call(() -> endpoint.rpc().call(node, method, request, timeout.toNanos()));
    }

    public TableDescription describeTable(String table) {
        return loop.call(() -> admin.describeTable(table));
    }

    /** Like {@link #describeTable}, but the description of a large table has only those of its streams that are in {@code streams}. */
    public TableDescription describeStreams(String table, List<String> streams) {
        return loop.call(() -> admin.describeStreams(table, streams));
    }

    /** Returns the nodes that have a replica of the record of some version of {@code query}. */
    public List<String> listRecordNodes(String query) {
        return loop.call(() -> admin.describeVersions(query)).versions().stream()
                .flatMap(version -> version.outputNodes().stream())
                .distinct()
                .toList();
    }

    public QueryDescription describeQuery(String query) {
        return loop.call(() -> admin.describeQuery(query));
    }

    /** Returns the retained versions of a query, oldest first. The {@code start} of each is where its output begins. */
    public List<QueryDescription> describeVersions(String query) {
        return loop.call(() -> admin.describeVersions(query)).versions();
    }

    /**
     * Creates a token and returns its text, which the cluster does not store.
     *
     * @param sites the sites of an ingest token, or empty for all
     */
    public String createToken(String name, Role role, List<String> sites) {
        return createToken(name, role, sites, null);
    }

    /** As {@link #createToken(String, Role, List)}, with the role {@link Role#QUERY}. */
    public String createQueryToken(String name, QueryGrant grant) {
        return createToken(name, Role.QUERY, List.of(), grant);
    }

    private String createToken(String name, Role role, List<String> sites, @Nullable QueryGrant grant) {
        String secret = SecretFiles.generateSecret();
        Principal token = new Principal(name, role, sites, BearerToken.hashSecret(secret), grant);
        return BearerToken.formatText(loop.call(() -> admin.createToken(token)), secret);
    }

    public List<Principal> listTokens() {
        return loop.call(admin::listTokens).tokens();
    }

    /** Revokes a token. Each node closes the token's connections when its copy of the catalog has the change. */
    public void revokeToken(String name) {
        loop.call(() -> admin.revokeToken(name));
    }

    /** Loads the whole content of a reference table. {@link RowBuffer} builds the rows from Java values. */
    public void loadReferenceTable(String table, Batch rows) {
        loop.call(() -> admin.loadReferenceTable(table, rows));
    }

    /**
     * Replaces the content of a reference table under its queries, and returns a message that names the boundary.
     *
     * @param boundary the exact result time from which queries join {@code rows}, or null for the latest event time of their input
     */
    public String replaceReferenceRows(String table, Batch rows, @Nullable Long boundary) {
        return loop.call(() -> admin.replaceReferenceRows(table, rows, boundary))
                .results()
                .getFirst()
                .message();
    }

    /** Opens a source whose {@code send} blocks while 64 MiB are unacknowledged. */
    public Source openSource(String table) {
        return openSource(table, DEFAULT_MAX_UNACKNOWLEDGED_BYTES);
    }

    /** Opens a source whose {@code send} blocks while {@code maxUnacknowledgedBytes} are unacknowledged. */
    public Source openSource(String table, long maxUnacknowledgedBytes) {
        return openSource(table, new SourceOptions(maxUnacknowledgedBytes, null));
    }

    /** Opens a source. Throws CONFLICT if another source has the spool directory of {@code options} open. */
    public Source openSource(String table, SourceOptions options) {
        return openSource(
                loop.call(() -> admin.describeStreams(table, List.of())).definition(), options);
    }

    /** Like {@link #openSource(String, SourceOptions)}, but needs no reachable node. */
    public Source openSource(TableDefinition definition, SourceOptions options) {
        if (definition.reference()) {
            throw AustralisException.invalid(
                    "'" + definition.name() + "' is a reference table; it is loaded as a whole and has no streams");
        }
        Source source = loop.await(
                loop.process().compute(() -> new Source(loop, endpoint, definition, options, openResources::remove)));
        openResources.put(source, source::close);
        return source;
    }

    /**
     * Subscribes with a listener that runs on the client's event loop and must not block. Does not block itself.
     *
     * @param from the {@code to} of the last stable event received, or {@code Timestamps.BEGINNING}
     */
    public Subscription subscribe(String query, long from, QueryListener listener) {
        return subscribe(query, new RecordCursor(from), listener);
    }

    /** Like {@link #subscribe(String, long, QueryListener)}, for a position in one particular query. */
    public Subscription subscribe(String query, RecordCursor cursor, QueryListener listener) {
        Subscription subscription = new Subscription(loop.process(), memory, openResources::remove);
        openResources.put(subscription, subscription::close);
        subscription.start(endpoint, query, cursor, listener);
        return subscription;
    }

    /** Subscribes with a blocking iterator. The subscription pauses while the caller does not read. */
    public Subscriber subscribe(String query, long from) {
        return subscribe(query, new RecordCursor(from));
    }

    /** Like {@link #subscribe(String, long)}, for a position in one particular query. */
    public Subscriber subscribe(String query, RecordCursor cursor) {
        return openSubscriber(query, cursor, UnaryOperator.identity());
    }

    /** Like {@link #subscribe(String, long)}, but reads only the replica on {@code node} of the versions that have one, and stalls without it. */
    public Subscriber subscribeToReplica(String query, long from, String node) {
        return subscribeToReplica(query, new RecordCursor(from), node);
    }

    public Subscriber subscribeToReplica(String query, RecordCursor cursor, String node) {
        return openSubscriber(query, cursor, nodes -> nodes.contains(node) ? List.of(node) : nodes);
    }

    /**
     * Keeps retention from trimming the record at or after {@code cursor} for 60 s, for a reader whose subscription runs in
     * another process. It replaces that reader's previous lease, and {@code Timestamps.END} releases it.
     */
    public void leaseRecord(String query, long readerId, RecordCursor cursor) {
        loop.call(() -> admin.describeVersions(query)
                .thenCompose(versions -> RecordLeaseRenewer.renewOnce(endpoint, readerId, versions, cursor)));
    }

    private Subscriber openSubscriber(String query, RecordCursor cursor, UnaryOperator<List<String>> replicaSelector) {
        Subscriber subscriber = new Subscriber(loop, memory, openResources::remove);
        openResources.put(subscriber, subscriber::close);
        subscriber.start(endpoint, query, cursor, replicaSelector);
        return subscriber;
    }

    /** Closes all sources and subscriptions. Unacknowledged segments are abandoned: call {@link Source#flush} first. */
    @Override
    public void close() {
        openResources.values().forEach(Runnable::run);
        if (ownsProcess) {
            loop.process().close();
        }
    }
}
