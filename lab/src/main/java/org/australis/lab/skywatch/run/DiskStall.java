package org.australis.lab.skywatch.run;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.Objects;
import org.australis.core.AustralisException;

/** Blocks other processes' file calls through {@code disk_stall.c}, which they preload. It needs Linux and gcc. */
public final class DiskStall {
    private static final String FLAG_FILE_NAME = "disk-stall.flag";

    private final Path workDirectory;

    /** {@code workDirectory} holds the library and the flag file. */
    public DiskStall(Path workDirectory) {
        this.workDirectory = workDirectory.toAbsolutePath();
    }

    /** Compiles the library, and returns the environment of a process whose calls below {@code stalledDirectory} it blocks. */
    public Map<String, String> createEnvironment(Path stalledDirectory) throws IOException {
        Path library = workDirectory.resolve("disk_stall.so");
        Process compiler = new ProcessBuilder(
                        "gcc", "-O2", "-shared", "-fPIC", "-x", "c", "-", "-o", library.toString())
                .redirectErrorStream(true)
                .start();
        try (InputStream source = Objects.requireNonNull(DiskStall.class.getResourceAsStream("disk_stall.c"));
                OutputStream compilerInput = compiler.getOutputStream()) {
            source.transferTo(compilerInput);
        }
        String messages = new String(compiler.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        if (compiler.onExit().join().exitValue() != 0) {
            throw new IOException("gcc cannot compile disk_stall.c: " + messages);
        }
        if (library.toString().matches(".*[ :].*")) {
            throw AustralisException.invalid("LD_PRELOAD takes no path with a space or a colon, such as " + library);
        }
        setStalled(false);
        return Map.of(
                "LD_PRELOAD", library.toString(),
                "AUSTRALIS_STALL_FLAG", workDirectory.resolve(FLAG_FILE_NAME).toString(),
                "AUSTRALIS_STALL_DIRECTORY",
                        Files.createDirectories(stalledDirectory).toRealPath().toString());
    }

    /** The processes map the flag file, so it is never truncated. */
    public void setStalled(boolean isStalled) throws IOException {
        Files.write(
                workDirectory.resolve(FLAG_FILE_NAME),
                new byte[] {(byte) (isStalled ? 1 : 0)},
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE);
    }
}
