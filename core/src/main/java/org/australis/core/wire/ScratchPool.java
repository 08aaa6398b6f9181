package org.australis.core.wire;

import java.lang.ref.WeakReference;
import java.util.function.Supplier;

/** Reuses one large buffer per thread until the next garbage collection, so that an idle thread retains none. Any thread may use it. */
public final class ScratchPool<T> {
    @SuppressWarnings("ThreadLocalUsage") // Each pool is a static field.
    private final ThreadLocal<WeakReference<T>> releasedBuffers = new ThreadLocal<>();

    private final Supplier<T> factory;

    public ScratchPool(Supplier<T> factory) {
        this.factory = factory;
    }

    /** Returns a buffer with undefined content, which no other call returns before {@link #releaseBuffer}. */
    public T acquireBuffer() {
        WeakReference<T> reference = releasedBuffers.get();
        T buffer = reference == null ? null : reference.get();
        releasedBuffers.remove();
        return buffer == null ? factory.get() : buffer;
    }

    public void releaseBuffer(T buffer) {
        releasedBuffers.set(new WeakReference<>(buffer));
    }
}
