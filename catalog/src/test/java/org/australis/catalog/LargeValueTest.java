package org.australis.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.catalog.RingCluster.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.australis.core.time.Timestamps;
import org.australis.protocol.RpcMethod;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LargeValueTest {
    record Blob(byte[] content) {}

    private static final CatalogKind<Blob> BLOBS = new CatalogKind<>("blob", Blob.class);
    private static final int MEBIBYTE = 1 << 20;
    private static final long LINK_BYTES_PER_SECOND = 20_000_000 / 8;

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4})
    void threeMebibytesCommitOnASlowLinkWithoutDeposingTheLeader(int seed) {
        CatalogCluster cluster = startCluster(seed, seed % 2 == 0 ? 3 : 12);
        CompletableFuture<Boolean> commit =
                submitBlobs(cluster, cluster.listFollowers().getFirst(), 3);
        waitWithoutAnElection(cluster, () -> commit.isDone() && hasBlobsOnAllNodes(cluster, 3));
        assertThat(commit.join()).isTrue();
    }

    @Test
    void transactionCommitsBelowItsLimitAndIsRefusedAbove() {
        CatalogCluster cluster = startCluster(8, 3);
        cluster.world.getNetwork().setBandwidth(100 * LINK_BYTES_PER_SECOND);

        assertThatThrownBy(submitBlobs(cluster, cluster.getLeader(), 33)::join)
                .hasMessageContaining("the limit is " + 32 * MEBIBYTE);
        assertThat(cluster.world.await(submitBlobs(cluster, cluster.getLeader(), 31), 20 * SECOND))
                .isTrue();
        cluster.world.runUntil(() -> hasBlobsOnAllNodes(cluster, 31), 20 * SECOND);
    }

    @Test
    void smallTransactionsCommitWhileALargeOneIsInProgress() {
        CatalogCluster cluster = startCluster(5, 3);
        String follower = cluster.listFollowers().getFirst();
        CompletableFuture<Boolean> commit = submitBlobs(cluster, follower, 16);
        for (int value = 1; !commit.isDone(); value++) {
            long startTime = cluster.world.getTime();
            cluster.writeValue(cluster.getLeader(), "x", value);
            assertThat(cluster.world.getTime() - startTime).isLessThan(SECOND);
            cluster.world.runFor(SECOND / 10);
        }
        assertThat(commit.join()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 1500, 2500, 3500})
    void transactionIsAtomicIfTheLeaderIsLostMidway(int faultDelayMillis) {
        CatalogCluster cluster = startCluster(6, 3);
        String leader = cluster.getLeader();
        CompletableFuture<Boolean> commit =
                submitBlobs(cluster, cluster.listFollowers().getFirst(), 4);
        cluster.world.runFor(faultDelayMillis * Timestamps.MILLISECOND);
        cluster.world.getProcess(leader).powerOff();
        cluster.world.runUntil(
                () -> {
                    cluster.catalogs
                            .values()
                            .forEach(catalog -> assertThat(countBlobs(catalog)).isIn(0L, 4L));
                    return commit.isDone();
                },
                30 * SECOND);
        assertThat(commit.join()).isTrue();
        cluster.world.getProcess(leader).restart();
        cluster.world.runUntil(() -> hasBlobsOnAllNodes(cluster, 4), 20 * SECOND);
    }

    @Test
    void largeSnapshotReachesAVoterOnWhichTheMajorityDepends() {
        CatalogCluster cluster = startCluster(7, 3);
        String leader = cluster.getLeader();
        List<String> followers = cluster.listFollowers();
        cluster.world.getProcess(followers.get(0)).crash();
        cluster.world.getNetwork().setBandwidth(100 * LINK_BYTES_PER_SECOND);
        assertThat(cluster.world.await(submitBlobs(cluster, leader, 6), 20 * SECOND))
                .isTrue();
        for (int value = 1; value <= 200; value++) {
            cluster.writeValue(leader, "x", value);
        }
        cluster.world.getNetwork().setBandwidth(LINK_BYTES_PER_SECOND);
        cluster.world.getProcess(followers.get(0)).restart();
        cluster.world.runFor(SECOND / 2);
        cluster.world.getProcess(followers.get(1)).powerOff();
        CompletableFuture<Boolean> commit = cluster.submitValue(leader, "x", 201);
        waitWithoutAnElection(cluster, () -> commit.isDone());
        assertThat(commit.join()).isTrue();
        cluster.world.getProcess(followers.get(0)).restart();
        cluster.writeValue(leader, "x", 202);
        cluster.world.runUntil(() -> countBlobs(cluster.catalogs.get(followers.get(0))) == 6, 20 * SECOND);
    }

    /** A script of 6 MiB, which the leader forwards to another voter, takes longer than the leader timeout. */
    @Test
    void heartbeatsDoNotQueueBehindALargeRequest() {
        CatalogCluster cluster = startCluster(8, 3);
        String leader = cluster.getLeader();
        RpcMethod<Blob, Boolean> method = new RpcMethod<>("send_blob", Blob.class, Boolean.class);
        List<CompletableFuture<Boolean>> calls = new ArrayList<>();
        for (String follower : cluster.listFollowers()) {
            cluster.endpoints.get(follower).rpc().register(method, _ -> CompletableFuture.completedFuture(true));
            calls.add(cluster.endpoints
                    .get(leader)
                    .rpc()
                    .call(follower, method, new Blob(new byte[6 * MEBIBYTE]), 20 * SECOND));
        }
        waitWithoutAnElection(cluster, () -> calls.stream().allMatch(CompletableFuture::isDone));
        assertThat(calls).allMatch(CompletableFuture::join);
    }

    private static void waitWithoutAnElection(CatalogCluster cluster, BooleanSupplier condition) {
        String leader = cluster.getLeader();
        cluster.world.runUntil(
                () -> {
                    assertThat(cluster.voters.get(leader).isLeader()).isTrue();
                    return condition.getAsBoolean();
                },
                20 * SECOND);
    }

    private static CatalogCluster startCluster(long seed, int regionCount) {
        CatalogCluster cluster = new CatalogCluster(seed, regionCount, 1).start();
        cluster.world.getNetwork().setBandwidth(LINK_BYTES_PER_SECOND);
        cluster.world.runFor(2 * SECOND);
        return cluster;
    }

    /** Submits one transaction with {@code blobCount} incompressible values of 1 MiB. */
    private static CompletableFuture<Boolean> submitBlobs(CatalogCluster cluster, String node, int blobCount) {
        Transaction transaction = Transaction.create();
        for (int index = 0; index < blobCount; index++) {
            byte[] content = new byte[MEBIBYTE];
            cluster.world.createRandom().nextBytes(content);
            transaction.put(BLOBS, "b" + index, new Blob(content));
        }
        return cluster.catalogs.get(node).submit(transaction);
    }

    private static long countBlobs(Catalog catalog) {
        return IntStream.range(0, 32)
                .filter(index -> catalog.getSnapshot().getEntryVersion(BLOBS, "b" + index) > 0)
                .count();
    }

    private static boolean hasBlobsOnAllNodes(CatalogCluster cluster, int blobCount) {
        return cluster.catalogs.values().stream().allMatch(catalog -> countBlobs(catalog) == blobCount);
    }
}
