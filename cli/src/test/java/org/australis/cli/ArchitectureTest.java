package org.australis.cli;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.fields;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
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
        "org.australis.dpc..",
        "org.australis.cluster..",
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
            core       : core
            engine     : core engine
            sql        : core engine sql
            protocol   : core protocol
            dpc        : core engine protocol dpc
            runtime    : core protocol runtime
            client     : core protocol runtime client
            cluster    : core engine sql protocol dpc cluster
            server     : core protocol runtime client cluster server
            connectors : core engine sql protocol runtime client connectors
            lab        : core engine sql protocol runtime client lab
            cli        : core engine sql protocol runtime client server connectors lab simulation cli
            """)
    void dependenciesPointDownward(String module, String allowedModules) {
        List<String> allowed = List.of(allowedModules.split(" "));
        classes()
                .that()
                .resideInAPackage("org.australis." + module + "..")
                .should()
                .onlyDependOnClassesThat(describe("are outside Australis or in " + allowed, (JavaClass target) -> {
                    String name = target.getBaseComponentType().getName();
                    return !name.startsWith("org.australis.") || allowed.contains(name.split("\\.", -1)[2]);
                }))
                .allowEmptyShould(true)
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
}
