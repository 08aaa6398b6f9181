package org.australis.engine.sharing;

import java.lang.ref.WeakReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The result of a pure computation, which is repeated if a collection finds the result unused. Any thread may use it. */
public final class WeakValue<T> {
    private @Nullable WeakReference<T> reference;

    public synchronized T getOrCompute(Supplier<T> computation) {
        T value = reference == null ? null : reference.get();
        if (value == null) {
            value = computation.get();
            reference = new WeakReference<>(value);
        }
        return value;
    }
}
