package org.australis.connectors.follow;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Identifies a file while it is open. The inode alone does not, since each file system has its own numbers. A reboot can change {@code device}, so it is not stored. */
public record FileIdentity(long device, long inode) {
    /** Returns null if {@code path} has no file. */
    public static @Nullable FileIdentity readIdentity(Path path, LinkOption... options) throws IOException {
        try {
            Map<String, Object> attributes = Files.readAttributes(path, "unix:dev,ino", options);
            return new FileIdentity((long) Objects.requireNonNull(attributes.get("dev")), (long)
                    Objects.requireNonNull(attributes.get("ino")));
        } catch (NoSuchFileException _) {
            return null;
        }
    }
}
