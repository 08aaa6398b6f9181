package org.australis.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.australis.core.io.BootRegisters;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One file per register in a directory of a tmpfs. A write is one system call within one page, so a kill cannot tear it. */
final class TmpfsBootRegisters implements BootRegisters {
    private static final Logger LOG = LoggerFactory.getLogger(TmpfsBootRegisters.class);

    private final Path directory;
    private final Map<String, FileChannel> channelsByName = new HashMap<>();

    TmpfsBootRegisters(Path directory) {
        this.directory = directory;
    }

    @Override
    public byte @Nullable [] readValue(String name) {
        try {
            byte[] value = Files.readAllBytes(resolvePath(name));
            return value.length == 0 ? null : value;
        } catch (IOException exception) {
            LOG.debug("Cannot read {}: {}", resolvePath(name), exception.toString());
            return null;
        }
    }

    @Override
    public void writeValue(String name, byte[] value) {
        try {
            FileChannel channel = channelsByName.get(name);
            if (channel == null) {
                channel = FileChannel.open(resolvePath(name), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                channelsByName.put(name, channel);
            }
            if (channel.write(ByteBuffer.wrap(value), 0) < value.length) {
                deleteValue(name);
            }
        } catch (IOException exception) {
            LOG.debug("Cannot write {}: {}", resolvePath(name), exception.toString());
            deleteValue(name);
        }
    }

    @Override
    public void deleteValue(String name) {
        closeChannel(name);
        Directories.deleteRecursively(resolvePath(name));
    }

    @Override
    public void close() {
        List.copyOf(channelsByName.keySet()).forEach(this::closeChannel);
    }

    private void closeChannel(String name) {
        FileChannel channel = channelsByName.remove(name);
        try {
            if (channel != null) {
                channel.close();
            }
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot close " + resolvePath(name), exception);
        }
    }

    private Path resolvePath(String name) {
        return directory.resolve("register-" + name);
    }
}
