package org.australis.client;

import java.util.List;
import org.australis.client.subscriber.QueryListener;
import org.australis.core.batch.Batch;
import org.australis.protocol.admin.AdminMethods.QueryDescription;
import org.australis.protocol.admin.AdminMethods.StatementResult;
import org.australis.protocol.admin.AdminMethods.TableDescription;
import org.australis.protocol.admin.ClusterStatus;
import org.australis.runtime.ClusterDirectory;

/** A thread-safe connection to a cluster. All its sources and subscriptions share one event loop. */
public final class AustralisClient implements AutoCloseable {
    private AustralisClient() {}

    public static AustralisClient connect(ClusterDirectory directory, String region) {
        return connect(directory, region, "client");
    }

    /** {@code clientName} is the SOCKS5 user name under WAN emulation. */
    public static AustralisClient connect(ClusterDirectory directory, String region, String clientName) {
        throw new UnsupportedOperationException();
    }

    public List<StatementResult> executeSql(String sql) {
        throw new UnsupportedOperationException();
    }

    public ClusterStatus getStatus() {
        return getStatus("");
    }

    public ClusterStatus getStatus(String query) {
        throw new UnsupportedOperationException();
    }

    public TableDescription describeTable(String table) {
        throw new UnsupportedOperationException();
    }

    public QueryDescription describeQuery(String query) {
        throw new UnsupportedOperationException();
    }

    public void loadReferenceTable(String table, Batch rows) {
        throw new UnsupportedOperationException();
    }

    public Source openSource(String table) {
        return openSource(table, 64L << 20);
    }

    /** {@code Source.send} blocks while more than {@code maxUnacknowledgedBytes} are unacknowledged. */
    public Source openSource(String table, long maxUnacknowledgedBytes) {
        throw new UnsupportedOperationException();
    }

    /** Calls {@code listener} on the client's event loop. {@code from} may be {@code Timestamps.BEGINNING}. */
    public Subscription subscribe(String query, long from, QueryListener listener) {
        throw new UnsupportedOperationException();
    }

    /** Returns a blocking iterator of events. */
    public Subscriber subscribe(String query, long from) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void close() {}
}
