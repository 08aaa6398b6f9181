package org.australis.catalog.raft;

import java.util.Comparator;
import java.util.List;
import org.australis.catalog.ReplicatedCatalog;
import org.australis.core.io.Futures;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects that a voter without a group has had one, and restores the catalog from its node's copy if no voter has a log.
 *
 * <p>Invariants: no empty catalog is founded while a voter has a damaged log or a catalog copy. A copy is restored only
 * if every voter reports that it has no group and no later copy, and after every node has been asked for later versions.
 * See journal/lost-files.md.
 */
final class LostLog {
    private static final Logger LOG = LoggerFactory.getLogger(LostLog.class);

    private final Endpoint endpoint;
    private final DurableRaftStore store;
    private final ReplicatedCatalog catalog;
    private final VoterNetwork network;
    private String loggedWait = "";
    private boolean isFetching;

    /** The nodes that did not answer the last request for their copies, or null before the first has ended. */
    private @Nullable List<String> silentNodes;

    LostLog(Endpoint endpoint, DurableRaftStore store, ReplicatedCatalog catalog, VoterNetwork network) {
        this.endpoint = endpoint;
        this.store = store;
        this.catalog = catalog;
        this.network = network;
    }

    long getCopyVersion() {
        return catalog.getSnapshot().getVersion();
    }

    boolean isLost() {
        return store.getFounders().isEmpty()
                && (getCopyVersion() > 0 || !store.describeDamage().isEmpty());
    }

    /** Returns whether this voter has no group, and it or a connected peer has lost its log. */
    boolean isLostByAnyVoter() {
        return isLost()
                || (store.getFounders().isEmpty() && !listPeersWithLostLog().isEmpty());
    }

    /** Returns whether no other node has a copy. A version is acknowledged only by a node whose copy has it. */
    boolean hasOnlyCopy() {
        return endpoint.config().nodes().size() == 1;
    }

    /** While no voter has a log, asks all nodes for their copies. One of them may have acknowledged a later version. */
    void fetchCopies() {
        if (!isLostByAnyVoter() || !network.listSilentPeers().isEmpty()) {
            silentNodes = null;
        } else if (!isFetching) {
            isFetching = true;
            Futures.addCallbacks(
                    catalog.fetchLatestCopy(),
                    nodes -> {
                        isFetching = false;
                        silentNodes = nodes;
                    },
                    _ -> isFetching = false);
        }
    }

    boolean canRestoreFromCopy() {
        return store.getFounders().isEmpty()
                && (silentNodes != null || hasOnlyCopy())
                && getCopyVersion() > 0
                && network.listSilentPeers().isEmpty()
                && network.listHellos().stream()
                        .allMatch(hello -> hello.founders().isEmpty() && hello.copyVersion() <= getCopyVersion());
    }

    void restoreFromCopy() {
        LOG.warn("{}. Restoring the catalog from version {} of this node's copy", describeLoss(), getCopyVersion());
        store.restoreGroup(catalog.getCatalogId(), catalog.getSnapshot());
    }

    /** Logs the result of {@link #describeWait} when it changes. */
    void logWait() {
        String wait = isLostByAnyVoter() ? describeWait() : "";
        if (!wait.isEmpty() && !wait.equals(loggedWait)) {
            LOG.error("{}", wait);
        }
        loggedWait = wait;
    }

    /** Returns the loss and the operator's options. */
    String describeWait() {
        List<String> silentPeers = network.listSilentPeers();
        if (!silentPeers.isEmpty()) {
            return describeLoss() + "; the voter waits for " + String.join(", ", silentPeers)
                    + ", which may have an intact log";
        }
        if (silentNodes == null) {
            return describeLoss() + "; the voter is asking all nodes for their catalog copies";
        }
        String prefix = describeLoss() + "; no voter has an intact log. "
                + (silentNodes.isEmpty()
                        ? ""
                        : "First start " + String.join(", ", silentNodes)
                                + ", whose catalog copies may have later versions. ")
                + "Restore " + DurableRaftStore.DIRECTORY + " from a current backup, or ";
        return network.listHellos().stream()
                .filter(hello -> hello.copyVersion() > getCopyVersion())
                .max(Comparator.comparingLong(VoterHello::copyVersion))
                .map(hello -> prefix + describeRestoration(hello.id().node(), hello.copyVersion()))
                .orElseGet(() -> prefix
                        + (getCopyVersion() > 0
                                ? describeRestoration(endpoint.name(), getCopyVersion())
                                : "stop this node and replace its catalog/copy with that of another node"));
    }

    private static String describeRestoration(String node, long copyVersion) {
        return "run 'australis nodes force-vote " + node + "' to continue from version " + copyVersion
                + " of that node's catalog copy";
    }

    private String describeLoss() {
        if (!isLost()) {
            return "the Raft log is lost on " + String.join(", ", listPeersWithLostLog());
        }
        String damage = store.describeDamage();
        return damage.isEmpty()
                ? DurableRaftStore.DIRECTORY + " lacks the log of the catalog in catalog/copy"
                : "the Raft log is damaged: " + damage;
    }

    private List<String> listPeersWithLostLog() {
        return network.listHellos().stream()
                .filter(VoterHello::hasLostLog)
                .map(hello -> hello.id().node())
                .toList();
    }
}
