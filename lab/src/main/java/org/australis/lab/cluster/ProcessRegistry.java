package org.australis.lab.cluster;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import org.australis.core.AustralisException;
import org.australis.core.wire.Json;

/**
 * The named JVMs of one cluster directory, with their files {@code pids/NAME.json} and {@code logs/NAME.log}. It signals
 * a process only if both its id and its start time match the pid file.
 */
final class ProcessRegistry {
    private static final String PID_FILE_SUFFIX = ".json";
    private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(60);

    private final Path pidDirectory;
    private final Path logDirectory;
    private final Map<String, String> environment;

    ProcessRegistry(Path clusterDirectory) {
        this(clusterDirectory, Map.of());
    }

    /** Each started process gets {@code environment} in addition to this one's variables. */
    ProcessRegistry(Path clusterDirectory, Map<String, String> environment) {
        this.environment = environment;
        pidDirectory = clusterDirectory.resolve("pids");
        logDirectory = clusterDirectory.resolve("logs");
    }

    Path getLogFile(String name) {
        return logDirectory.resolve(name + ".log");
    }

    /** Starts a JVM with this JVM's class path. */
    void startJvm(String name, List<String> arguments, boolean hasLowPriority) throws IOException {
        Files.createDirectories(pidDirectory);
        Files.createDirectories(logDirectory);
        List<String> command = new ArrayList<>(hasLowPriority ? List.of("nice", "-n", "8") : List.of());
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(List.of("-cp", resolveClassPath()));
        command.addAll(arguments);
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(logDirectory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(
                        ProcessBuilder.Redirect.appendTo(getLogFile(name).toFile()));
        // Without a limit, glibc keeps up to eight malloc arenas per core in every process.
        builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "2");
        builder.environment().putAll(environment);
        Process process = builder.start();
        try {
            process.getOutputStream().close();
            Path temporaryFile = pidDirectory.resolve(name + ".tmp");
            Files.write(temporaryFile, Json.encode(ProcessIdentity.describeProcess(process.toHandle())));
            Files.move(temporaryFile, getPidFile(name), StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException exception) {
            process.destroyForcibly();
            throw exception;
        }
    }

    private static String resolveClassPath() {
        return Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator, -1))
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(Collectors.joining(File.pathSeparator));
    }

    Optional<ProcessHandle> findProcess(String name) {
        try {
            return Json.decode(Files.readAllBytes(getPidFile(name)), ProcessIdentity.class)
                    .findProcess();
        } catch (NoSuchFileException exception) {
            return Optional.empty();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    List<String> listRunningNames() {
        String[] fileNames = Objects.requireNonNullElse(pidDirectory.toFile().list(), new String[0]);
        return Arrays.stream(fileNames)
                .filter(fileName -> fileName.endsWith(PID_FILE_SUFFIX))
                .map(fileName -> fileName.substring(0, fileName.length() - PID_FILE_SUFFIX.length()))
                .filter(name -> findProcess(name).isPresent())
                .sorted()
                .toList();
    }

    /** Sends SIGKILL to those of the processes that run, and waits until they have exited. */
    void killProcesses(List<String> names) {
        names.forEach(name -> findProcess(name).ifPresent(ProcessHandle::destroyForcibly));
        for (String name : names) {
            Polling.waitUntil(() -> findProcess(name).isEmpty(), EXIT_TIMEOUT, () -> name + " did not exit");
        }
    }

    /** Sends a signal that Java has no call for. {@code signal} is a name such as STOP. */
    void sendSignal(String name, String signal) throws IOException {
        ProcessHandle process = findProcess(name)
                .orElseThrow(() -> new AustralisException(AustralisException.Code.CONFLICT, name + " is not running"));
        Process kill = new ProcessBuilder("/bin/sh", "-c", "kill -s \"$0\" \"$1\"", signal, "" + process.pid())
                .redirectErrorStream(true)
                .start();
        String output = new String(kill.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        if (kill.onExit().join().exitValue() != 0) {
            throw new IOException("cannot send SIG" + signal + " to " + name + ": " + output.strip());
        }
    }

    private Path getPidFile(String name) {
        return pidDirectory.resolve(name + PID_FILE_SUFFIX);
    }
}
