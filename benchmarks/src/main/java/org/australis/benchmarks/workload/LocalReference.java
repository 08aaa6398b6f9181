package org.australis.benchmarks.workload;

import java.io.Serializable;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/** A serializable handle to an object of this process. The peers serialize their sources and sinks even when embedded. */
public record LocalReference<T>(String id) implements Serializable {
    private static final Map<String, Object> TARGETS = new ConcurrentHashMap<>();

    /** Registers an object for the life of the process. */
    public static <T> LocalReference<T> registerTarget(T target) {
        LocalReference<T> reference = new LocalReference<>(UUID.randomUUID().toString());
        TARGETS.put(reference.id, target);
        return reference;
    }

    @SuppressWarnings("unchecked") // registerTarget stored a T under this id.
    public T getTarget() {
        return (T) Objects.requireNonNull(TARGETS.get(id), id);
    }
}
