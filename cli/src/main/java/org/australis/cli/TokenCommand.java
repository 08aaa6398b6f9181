package org.australis.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.australis.client.AustralisClient;
import org.australis.core.AustralisException;
import org.australis.protocol.security.BearerToken;
import org.australis.protocol.security.Principal;
import org.australis.protocol.security.QueryGrant;
import org.australis.protocol.security.Role;
import org.australis.runtime.security.SecretFiles;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code australis token}: the credentials of clients. */
@Command(name = "token", description = "Create, list and revoke the tokens of clients.")
final class TokenCommand {
    @Spec
    CommandSpec spec = CommandSpec.create();

    /** The roles that a token can have. */
    enum TokenRole {
        ADMIN,
        READ,
        READ_TABLES,
        QUERY,
        INGEST
    }

    /** The components of a {@link QueryGrant}. */
    static final class GrantOptions {
        @Option(
                names = {"--tables", "--table"},
                required = true,
                split = ",",
                paramLabel = "TABLE",
                description = "The tables and reference tables that it may read.")
        List<String> tables = new ArrayList<>();

        @Option(
                names = "--max-queries",
                paramLabel = "COUNT",
                description = "Its queries that are not purged. Default: 20.")
        int maxQueryCount = 20;

        @Option(
                names = "--max-cores",
                paramLabel = "CORES",
                description = "The CPU time of each query on each node. Default: 0.5.")
        double maxCores = 0.5;

        @Option(
                names = "--max-memory-mib",
                paramLabel = "MIB",
                description = "The memory quota of each query's state. Default: 32.")
        int maxMemoryMib = 32;

        QueryGrant createGrant() {
            return new QueryGrant(
                    tables.stream()
                            .map(table -> table.strip().toLowerCase(Locale.ROOT))
                            .distinct()
                            .toList(),
                    maxQueryCount,
                    maxCores,
                    (long) maxMemoryMib << 20);
        }
    }

    /** The arguments of {@code token create}. */
    static final class CreateOptions {
        @Parameters(paramLabel = "NAME", description = "The token's name, which appears in logs and errors.")
        String name = "";

        @Option(
                names = "--role",
                required = true,
                paramLabel = "ROLE",
                description = "admin, read, read_tables, query or ingest.")
        TokenRole role = TokenRole.READ;

        @Option(
                names = {"--sites", "--site"},
                split = ",",
                paramLabel = "SITE",
                description = "The sites to whose streams an ingest token may send.")
        List<String> sites = new ArrayList<>();

        @Option(names = "--all-sites", description = "Let an ingest token send to every stream.")
        boolean allSites;

        @ArgGroup(exclusive = false, heading = "For --role query:%n")
        @Nullable
        GrantOptions grant;

        @Option(
                names = {"-o", "--output"},
                paramLabel = "FILE",
                description = "Write the token to a new owner-only file instead of printing it.")
        @Nullable
        Path outputFile;
    }

    @Command(name = "create", description = "Create a token. It cannot be shown again.")
    void createToken(@Mixin ClientOptions cluster, @Mixin CreateOptions options) throws IOException {
        if (options.role == TokenRole.INGEST && options.sites.isEmpty() != options.allSites) {
            throw AustralisException.invalid("--role ingest needs either --sites or --all-sites");
        }
        GrantOptions grant = options.grant;
        if ((grant != null) != (options.role == TokenRole.QUERY) || (grant != null && !options.sites.isEmpty())) {
            throw AustralisException.invalid(
                    "--role query needs --tables and takes no --sites; no other role takes --tables");
        }
        Path outputFile = options.outputFile;
        if (outputFile != null && Files.exists(outputFile)) {
            throw new AustralisException(AustralisException.Code.CONFLICT, outputFile + " already exists");
        }
        String token = HeldClusterCall.runCall(
                        cluster,
                        client -> grant != null
                                ? client.createQueryToken(options.name, grant.createGrant())
                                : client.createToken(
                                        options.name,
                                        Role.valueOf(options.role.name()),
                                        options.sites.stream()
                                                .map(String::strip)
                                                .distinct()
                                                .toList()))
                .result();
        if (outputFile == null) {
            spec.commandLine().getOut().println(token);
        } else {
            try {
                SecretFiles.writeSecret(outputFile, token + "\n");
            } catch (IOException exception) {
                try (AustralisClient client = cluster.connect("client")) {
                    client.revokeToken(options.name);
                }
                throw exception;
            }
        }
    }

    @Command(name = "list", description = "List the names, roles and sites of the valid tokens.")
    void listTokens(@Mixin ClientOptions cluster) {
        try (AustralisClient client = cluster.connect("client")) {
            TextTable.printTable(
                    spec.commandLine().getOut(),
                    List.of("name", "role", "sites"),
                    client.listTokens().stream().map(TokenCommand::formatRow).toList());
        }
    }

    @Command(name = "revoke", description = "Revoke a token and close its connections.")
    void revokeToken(@Mixin ClientOptions cluster, @Parameters(paramLabel = "NAME") String name) {
        try (AustralisClient client = cluster.connect("client")) {
            String ownHash = BearerToken.parse(cluster.readToken()).hash();
            if (client.listTokens().stream()
                    .anyMatch(token ->
                            token.name().equals(name) && token.tokenHash().equals(ownHash))) {
                throw AustralisException.invalid(
                        "token '" + name + "' cannot revoke itself; give another admin token with --token-file");
            }
            client.revokeToken(name);
        }
        spec.commandLine().getErr().println("Revoked token '" + name + "'.");
    }

    private static List<String> formatRow(Principal token) {
        boolean hasAllSites = token.role() == Role.INGEST && token.sites().isEmpty();
        QueryGrant grant = token.grant();
        String limits = grant == null
                ? ""
                : " (tables %s; %d queries, %s cores, %d MiB)"
                        .formatted(
                                String.join(",", grant.tables()),
                                grant.maxQueryCount(),
                                grant.maxCores(),
                                grant.maxMemoryBytes() >> 20);
        return List.of(
                token.name(),
                token.role().formatName() + limits,
                hasAllSites ? "(all)" : String.join(",", token.sites()));
    }
}
