package org.australis.server.select;

import java.util.function.Consumer;
import java.util.function.Function;
import org.australis.core.time.Span;
import org.australis.sql.oneshot.SelectInput;
import org.jspecify.annotations.Nullable;

/** A reader that can discard what it has received ahead, and fetch it again for the next slice. */
final class SuspendableReader implements SelectInput.Reader {
    private final Function<Span, SelectInput.Reader> opener;
    private final Consumer<SuspendableReader> closeListener;
    private Span remainingSpan;
    private SelectInput.@Nullable Reader reader;
    private long sliceBytes;

    SuspendableReader(Span span, Function<Span, SelectInput.Reader> opener, Consumer<SuspendableReader> closeListener) {
        this.opener = opener;
        this.closeListener = closeListener;
        remainingSpan = span;
        reader = opener.apply(span);
    }

    @Override
    public SelectInput.Slice readSlice() {
        if (reader == null) {
            reader = opener.apply(remainingSpan);
        }
        SelectInput.Slice slice = reader.readSlice();
        remainingSpan = new Span(Math.max(remainingSpan.from(), slice.to()), remainingSpan.to());
        sliceBytes = slice.rows().estimateBytes();
        return slice;
    }

    @Override
    public long countBufferedBytes() {
        return reader == null ? 0 : reader.countBufferedBytes();
    }

    /** Returns the size of the last slice, which its caller still holds. */
    long getSliceBytes() {
        return sliceBytes;
    }

    void suspendReading() {
        if (reader != null) {
            reader.close();
            reader = null;
        }
    }

    @Override
    public void close() {
        suspendReading();
        closeListener.accept(this);
    }
}
