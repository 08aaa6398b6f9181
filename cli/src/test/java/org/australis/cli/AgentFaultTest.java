package org.australis.cli;

import java.nio.file.Path;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Each row that an agent had spooled, or can read again, is in the record or a file exactly once, and any other may also be in a
 * span that the status names. The
 * properties {@code agent.firstSeed} and {@code agent.seedCount} select other seeds.
 */
class AgentFaultTest extends SingleNodeFixture {
    private static KafkaBroker broker;

    @BeforeAll
    static void startBroker() throws Exception {
        broker = new KafkaBroker(directory.resolve("kafka"));
    }

    @AfterAll
    static void stopBroker() {
        broker.close();
    }

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("agent.firstSeed", 0);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("agent.seedCount", 4));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    @Timeout(180)
    void faultsNeitherLoseNorDuplicateARow(long seed) throws Exception {
        String table = "seed" + seed;
        AgentInput input = switch (Math.floorMod(seed, 4)) {
            case 0 -> new AgentInput.FollowedFile(directory.resolve(table + ".jsonl"));
            case 1 -> new AgentInput.NamedPipe(directory.resolve(table + ".pipe"));
            case 2 -> new AgentInput.SocketSender(directory.resolve(table + ".socket"), 1);
            default -> new AgentInput.Topic(broker, table);
        };
        runScenario(table, input, AgentIncident.NONE, seed, false);
    }

    static LongStream listSenderSeeds() {
        return listSeeds().limit(Long.getLong("agent.seedCount", 2));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSenderSeeds")
    @Timeout(180)
    void sendersLoseNoRowToABacklogOrAReset(long seed) throws Exception {
        String table = "senders" + seed;
        Path path = directory.resolve(table);
        runScenario(
                table,
                seed % 2 == 0 ? new TlsSender(path) : new AgentInput.SocketSender(path, 2),
                AgentIncident.NONE,
                seed,
                true);
    }

    /** Each of these has a directed test too, so they run only with {@code agent.seedCount}. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    @EnabledIfSystemProperty(named = "agent.seedCount", matches = ".+")
    @Timeout(180)
    void incidentsBetweenFaultsLoseNoRow(long seed) throws Exception {
        String table = "incident" + seed;
        Path path = directory.resolve(table);
        switch (Math.floorMod(seed, 8)) {
            case 0 -> runIncident(table, new AgentInput.Topic(broker, table), AgentIncident.TruncatedTopic::new, seed);
            case 1 -> runIncident(table, new AgentInput.Topic(broker, table), AgentIncident.CompactedTopic::new, seed);
            case 2 -> runIncident(table, new AgentInput.FollowedFile(path), AgentIncident.CopiedFile::new, seed);
            case 3 -> runIncident(table, new AgentInput.NamedPipe(path), AgentIncident.RecreatedPipe::new, seed);
            case 4 ->
                runIncident(table, new AgentInput.SocketSender(path, 1), _ -> new AgentIncident.FlushedGap(), seed);
            case 5 -> runIncident(table, new AgentInput.FollowedFile(path), _ -> new AgentIncident.FutureRow(), seed);
            case 6 -> runIncident(table, new TlsSender(path), AgentIncident.LongConnection::new, seed);
            default -> {
                try (WaitingCommandsScenario scenario = new WaitingCommandsScenario(table, seed)) {
                    scenario.runAndCheck();
                }
            }
        }
    }

    private static <T extends AgentInput> void runIncident(
            String table, T input, Function<T, AgentIncident> createIncident, long seed) {
        runScenario(table, input, createIncident.apply(input), seed, seed % 3 == 0);
    }

    private static void runScenario(
            String table, AgentInput input, AgentIncident incident, long seed, boolean startsInOutage) {
        AgentFaultScenario scenario = new AgentFaultScenario(table, input, incident, seed);
        try (scenario) {
            scenario.runAndCheck(startsInOutage);
        } catch (Exception | AssertionError failure) {
            throw new AssertionError("seed " + seed + ": " + failure + "\n" + scenario.getTrace(), failure);
        }
    }
}
