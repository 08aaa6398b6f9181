package org.australis.transport;

import org.australis.core.config.ClusterConfig;
import org.australis.core.io.Capacities;
import org.australis.core.io.Environment;
import org.australis.core.io.HeapBudget;
import org.australis.core.io.Scheduler;
import org.australis.core.io.Storage;
import org.australis.core.io.Timeouts;
import org.australis.transport.rpc.Rpc;
import org.australis.transport.session.Messenger;

/** A node or client of a cluster, with the services that its components share. All use one event loop. */
public record Endpoint(
        String name,
        String region,
        Environment environment,
        Messenger messenger,
        Rpc rpc,
        Authenticator authenticator) {
    /** A running node adopts further nodes, so do not keep the result. */
    public ClusterConfig config() {
        return messenger.getConfig();
    }

    public Scheduler scheduler() {
        return environment.scheduler();
    }

    public Storage storage() {
        return environment.storage();
    }

    public Capacities capacities() {
        return environment.capacities();
    }

    public HeapBudget heap() {
        return environment.heap();
    }

    public Timeouts timeouts() {
        return environment.timeouts();
    }

    public long monotonicNanos() {
        return environment.clock().monotonicNanos();
    }
}
