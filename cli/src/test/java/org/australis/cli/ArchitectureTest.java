package org.australis.cli;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.fields;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.library.dependencies.Slice;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArchitectureTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("org.australis");

    /** The code that the simulation runs, which must do all its I/O through {@code Environment}. */
    private static final String[] DETERMINISTIC_PACKAGES = {
        "org.australis.core..",
        "org.australis.engine..",
        "org.australis.protocol..",
        "org.australis.transport..",
        "org.australis.catalog..",
        "org.australis.ingest..",
        "org.australis.dataflow..",
        "org.australis.node..",
        "org.australis.client.admin..",
        "org.australis.client.source..",
        "org.australis.client.subscriber.."
    };

    private static final Pattern IO_CLASSES = Pattern.compile(String.join(
            "|",
            "java\\.lang\\.(Thread|Process|ProcessBuilder)(\\$.*)?",
            "java\\.util\\.Timer",
            "java\\.util\\.concurrent\\.(Executors|.*ExecutorService|.*PoolExecutor|ForkJoin.*|ThreadLocalRandom|locks\\..*)",
            "java\\.net\\.(?!URLEncoder$).*",
            "java\\.nio\\.(file|channels)\\..*",
            "java\\.io\\.(File.*|RandomAccessFile)",
            "java\\.security\\.SecureRandom",
            "io\\.netty\\..*",
            "org\\.australis\\.runtime\\..*"));

    private static final Pattern NONDETERMINISTIC_CALLS = Pattern.compile(String.join(
            "|",
            "java\\.lang\\.System\\.(nanoTime|currentTimeMillis)\\(.*",
            "java\\.time\\.\\w+\\.(now|system\\w*)\\(.*",
            "java\\.lang\\.(Strict)?Math\\.random\\(.*",
            "java\\.util\\.(Splittable)?Random\\.<init>\\(\\)",
            "java\\.util\\.UUID\\.randomUUID\\(.*",
            "java\\.util\\..*\\.parallel\\w*\\(.*",
            "java\\.util\\.concurrent\\.CompletableFuture\\.(\\w+Timeout|delayedExecutor)\\(.*",
            "java\\.util\\.concurrent\\.CompletableFuture\\.\\w+Async\\((?!.*Executor).*"));

    @ParameterizedTest
    @CsvSource(delimiter = ':', textBlock = """
            core              : core
            engine            : core engine
            sql               : core engine sql
            protocol          : core protocol
            transport         : core protocol transport
            runtime           : core protocol runtime
            dataflow-exchange : core protocol transport dataflow-exchange
            client            : core protocol transport runtime dataflow-exchange client
            catalog           : core engine protocol transport catalog
            ingest            : core engine protocol transport catalog ingest
            dataflow          : core engine protocol transport catalog ingest dataflow-exchange dataflow
            node              : core engine sql protocol transport catalog ingest dataflow-exchange dataflow node
            server            : core engine sql protocol transport runtime client catalog ingest dataflow-exchange dataflow node server
            connectors        : core engine sql protocol runtime client connectors
            lab               : core engine sql protocol runtime client lab
            cli               : core engine sql protocol runtime client server connectors lab simulation cli
            """)
    void dependenciesPointDownward(String module, String allowedModules) {
        List<String> allowed = List.of(allowedModules.split(" "));
        classes()
                .that(describe(
                        "are in " + module, (JavaClass type) -> findModule(type).equals(module)))
                .should()
                .onlyDependOnClassesThat(describe(
                        "are outside Australis or in " + allowed,
                        (JavaClass target) -> findModule(target).isEmpty() || allowed.contains(findModule(target))))
                .check(CLASSES);
    }

    @Test
    void dataflowPackagesFormNoCycle() {
        slices().matching("org.australis.(**)")
                .that(describe(
                        "are in the dataflow",
                        (Slice slice) -> slice.getNamePart(1).startsWith("dataflow")))
                .should()
                .beFreeOfCycles()
                .check(CLASSES);
    }

    @Test
    void deterministicCodeUsesNoThreadsSocketsOrFiles() {
        noClasses()
                .that()
                .resideInAnyPackage(DETERMINISTIC_PACKAGES)
                .should()
                .dependOnClassesThat(describe(
                        "are threads, sockets or files",
                        (JavaClass target) ->
                                IO_CLASSES.matcher(target.getName()).matches()))
                .check(CLASSES);
    }

    @Test
    void deterministicCodeUsesNoSystemClockOrUnseededRandomness() {
        noClasses()
                .that()
                .resideInAnyPackage(DETERMINISTIC_PACKAGES)
                .should()
                .accessTargetWhere(describe(
                        "is a system clock, an unseeded random source or asynchronous",
                        (JavaAccess<?> access) -> NONDETERMINISTIC_CALLS
                                .matcher(access.getTarget().getFullName())
                                .matches()))
                .check(CLASSES);
    }

    @Test
    void deterministicCodeHasNoStaticVariables() {
        fields().that()
                .areStatic()
                .and()
                .areDeclaredInClassesThat()
                .resideInAnyPackage(DETERMINISTIC_PACKAGES)
                .should()
                .beFinal()
                .check(CLASSES);
    }

    @Test
    void onlyTheSqlModuleUsesCalcite() {
        noClasses()
                .that()
                .resideOutsideOfPackage("org.australis.sql..")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("org.apache.calcite..")
                .check(CLASSES);
    }

    /** Returns the Maven module of {@code type}, or empty if it is outside Australis. */
    private static String findModule(JavaClass type) {
        String name = type.getBaseComponentType().getName();
        if (name.startsWith("org.australis.dataflow.feed.") || name.startsWith("org.australis.dataflow.exchange.")) {
            return "dataflow-exchange";
        }
        return name.startsWith("org.australis.") ? name.split("\\.", -1)[2] : "";
    }
}
