package org.australis.runtime.security;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Objects;
import java.util.Set;
import org.australis.core.AustralisException;
import org.australis.runtime.Directories;

/** Generates secrets, and keeps them in files that only the owner can read. */
public final class SecretFiles {
    private static final int SECRET_BYTES = 32;
    private static final Set<PosixFilePermission> OWNER_PERMISSIONS = PosixFilePermissions.fromString("rwx------");

    private SecretFiles() {}

    public static String generateSecret() {
        byte[] secret = new byte[SECRET_BYTES];
        new SecureRandom().nextBytes(secret);
        return HexFormat.of().formatHex(secret);
    }

    /** Writes or replaces {@code file} atomically and durably. It has mode 600 from its creation on. */
    public static void writeSecret(Path file, String content) throws IOException {
        Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent());
        Directories.createPrivate(directory);
        Path temporaryFile = Files.createTempFile(
                directory,
                "secret",
                ".tmp",
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        try {
            Files.writeString(temporaryFile, content);
            Directories.moveDurably(temporaryFile, file);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
    }

    /** Returns the content of {@code file} without surrounding whitespace, or throws INVALID if that is empty. */
    public static String readSecret(Path file) {
        try {
            String secret = Files.readString(file).strip();
            if (secret.isEmpty()) {
                throw AustralisException.invalid(file + " is empty");
            }
            return secret;
        } catch (NoSuchFileException exception) {
            throw new AustralisException(AustralisException.Code.NOT_FOUND, file + " does not exist", exception);
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot read " + file, exception);
        }
    }

    /** Like {@link #readSecret}, but throws INVALID if the group or others have access to {@code file}. */
    public static String readOwnerOnlySecret(Path file) {
        String secret = readSecret(file);
        try {
            Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(file);
            if (!OWNER_PERMISSIONS.containsAll(permissions)) {
                throw AustralisException.invalid(file + " is a secret, but has permissions "
                        + PosixFilePermissions.toString(permissions) + "; run 'chmod 600' on it");
            }
            return secret;
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot read the permissions of " + file, exception);
        }
    }
}
