package org.australis.dataflow.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.util.List;
import org.australis.core.batch.Batch;
import org.australis.core.io.Storage;
import org.australis.core.storage.RecordFile;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A read that fails for lack of file descriptors says nothing about the file's content. */
class TransientReadErrorTest {
    private boolean areReadsFailing;

    /** The index of a sealed file is built by its first read. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void blockIsReadableOnceTheErrorHasEnded(boolean isSealed) {
        SimulatedWorld world = new SimulatedWorld(1);
        Storage storage = wrapStorage(world.addProcess("n0", "r1").start().storage());
        BlockFiles writer = new BlockFiles(storage, "log");
        writer.recover(0, 0);
        writer.append(List.of(Segment.create(0, 1, Batch.EMPTY, List.of())));
        if (isSealed) {
            writer.skipTo(1);
            world.runUntil(writer.sync()::isDone, 1_000_000_000L);
        }
        BlockFiles files = isSealed ? new BlockFiles(storage, "log") : writer;
        if (isSealed) {
            files.recover(0, 1);
        }

        areReadsFailing = true;
        assertThatThrownBy(() -> files.readBlock(0)).hasMessageContaining("Too many open files");
        areReadsFailing = false;

        assertThat(files.findDamagedSpans(0, 1)).isEmpty();
        assertThat(files.readBlock(0)).hasSize(1);
    }

    private Storage wrapStorage(Storage storage) {
        return (Storage) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Storage.class}, (_, method, arguments) -> {
                    Object result = method.invoke(storage, arguments);
                    return result instanceof Storage.File file ? wrapFile(file) : result;
                });
    }

    private Object wrapFile(Storage.File file) {
        return Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Storage.File.class}, (_, method, arguments) -> {
                    if (areReadsFailing
                            && method.getName().equals("read")
                            && (long) arguments[0] >= RecordFile.HEADER_BYTES) {
                        throw new UncheckedIOException(new IOException("Too many open files"));
                    }
                    return method.invoke(file, arguments);
                });
    }
}
