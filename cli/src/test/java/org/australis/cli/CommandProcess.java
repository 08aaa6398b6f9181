package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A JVM whose output goes to a file. Closing it is a crash. */
final class CommandProcess implements AutoCloseable {
    private final Path log;
    private final Process process;

    CommandProcess(Path directory, Class<?> mainClass, Object... arguments) throws IOException {
        this(directory, List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"), mainClass, arguments);
    }

    CommandProcess(Path directory, List<String> jvmOptions, Class<?> mainClass, Object... arguments)
            throws IOException {
        log = Files.createTempFile(directory, "process", ".log");
        process = new ProcessBuilder(createCommand(jvmOptions, mainClass, arguments))
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
    }

    static List<String> createCommand(List<String> jvmOptions, Class<?> mainClass, Object... arguments) {
        List<String> command =
                new ArrayList<>(List.of(ProcessHandle.current().info().command().orElseThrow()));
        command.add("-Xmx2g");
        command.addAll(jvmOptions);
        command.addAll(List.of(
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                mainClass.getName()));
        Arrays.stream(arguments).map(String::valueOf).forEach(command::add);
        return command;
    }

    /** Waits until the output matches, and returns the match. It fails if the process ends first. */
    Matcher waitForOutput(String pattern) throws IOException, InterruptedException {
        while (true) {
            boolean isAlive = process.isAlive();
            String output = Files.readString(log);
            Matcher matcher = Pattern.compile(pattern).matcher(output);
            if (matcher.find()) {
                return matcher;
            }
            assertThat(isAlive).as("expected %s in: %s", pattern, output).isTrue();
            Thread.sleep(20);
        }
    }

    String readOutput() throws IOException {
        return Files.readString(log);
    }

    /** Returns the CPU time so far, or nothing once the process has ended. */
    Optional<Duration> findCpuTime() {
        return process.info().totalCpuDuration();
    }

    void requireNoFailure() throws IOException {
        if (!process.isAlive()) {
            assertThat(process.exitValue()).as(Files.readString(log)).isZero();
        }
    }

    boolean isAlive() {
        return process.isAlive();
    }

    /** Sends a signal, unless the process has ended. Delivery is asynchronous, so it waits for the effect of KILL and STOP. */
    void sendSignal(String name) throws IOException, InterruptedException {
        if (process.isAlive()) {
            new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.pid())
                    .start()
                    .waitFor();
        }
        if (name.equals("KILL")) {
            process.waitFor();
        }
        while (name.equals("STOP") && process.isAlive() && hasUnstoppedThread()) {
            Thread.sleep(1);
        }
    }

    /** Returns false on a system without {@code /proc}. */
    private boolean hasUnstoppedThread() {
        File[] threads = new File("/proc/" + process.pid() + "/task").listFiles();
        return threads != null && !Arrays.stream(threads).allMatch(CommandProcess::isThreadStopped);
    }

    private static boolean isThreadStopped(File thread) {
        try {
            return Files.readString(thread.toPath().resolve("status")).contains("State:\tT");
        } catch (IOException _) {
            // The thread has ended since the listing, which the caller repeats.
            return false;
        }
    }

    int waitForExit() throws InterruptedException {
        return process.waitFor();
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
