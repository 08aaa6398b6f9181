package org.australis.simulation.overload;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the heap that one node holds, with compressed pointers. All nodes share one JVM and refer to the simulated world,
 * so the traversal ends at the simulation's own classes, which a tool such as JOL cannot do. The JDK's classes are closed to
 * reflection, so their content is read through their public methods.
 */
public final class HeapEstimator {
    private static final int HEADER_BYTES = 12;
    private static final int ARRAY_HEADER_BYTES = 16;
    private static final int REFERENCE_BYTES = 4;
    private static final int MAP_ENTRY_BYTES = 40;

    /** {@code isOwner} says that the class is the product's, and so a useful name for the JDK objects that it refers to. */
    private record Layout(long byteCount, List<Field> references, boolean isSimulated, boolean isOwner) {}

    private record Reference(Object target, Class<?> owner) {}

    private static final ClassValue<Layout> LAYOUTS = new ClassValue<>() {
        @Override
        protected Layout computeValue(Class<?> type) {
            return computeLayout(type);
        }
    };

    private final Set<Object> visitedObjects = Collections.newSetFromMap(new IdentityHashMap<>());
    private final ArrayDeque<Reference> unvisitedReferences = new ArrayDeque<>();

    private HeapEstimator() {}

    /** Returns the bytes that are reachable from {@code root}, by the nearest class of the product that refers to them. */
    public static Map<Class<?>, Long> estimateBytes(Object root) {
        HeapEstimator estimator = new HeapEstimator();
        Map<Class<?>, Long> bytesByOwner = new HashMap<>();
        estimator.addReference(root, root.getClass());
        while (!estimator.unvisitedReferences.isEmpty()) {
            Reference reference = estimator.unvisitedReferences.removeLast();
            Class<?> type = reference.target().getClass();
            Class<?> owner = LAYOUTS.get(type).isOwner() ? type : reference.owner();
            bytesByOwner.merge(owner, (estimator.visitObject(reference.target(), owner) + 7) & ~7L, Long::sum);
        }
        return bytesByOwner;
    }

    private void addReference(@Nullable Object target, Class<?> owner) {
        if (target != null && !LAYOUTS.get(target.getClass()).isSimulated() && visitedObjects.add(target)) {
            unvisitedReferences.add(new Reference(target, owner));
        }
    }

    /** Adds the references of {@code object}, and returns its own size. */
    private long visitObject(Object object, Class<?> owner) {
        Class<?> type = object.getClass();
        if (type.isArray()) {
            if (object instanceof Object[] elements) {
                for (Object element : elements) {
                    addReference(element, owner);
                }
            }
            return ARRAY_HEADER_BYTES + (long) Array.getLength(object) * getFieldBytes(type.getComponentType());
        }
        Layout layout = LAYOUTS.get(type);
        for (Field field : layout.references()) {
            try {
                addReference(field.get(object), owner);
            } catch (IllegalAccessException exception) {
                throw new IllegalStateException("cannot read " + field, exception);
            }
        }
        return layout.byteCount() + (type.getModule().isNamed() ? visitJdkContent(object, owner) : 0);
    }

    private long visitJdkContent(Object object, Class<?> owner) {
        switch (object) {
            case Map<?, ?> map -> {
                map.forEach((key, value) -> {
                    addReference(key, owner);
                    addReference(value, owner);
                });
                return (long) MAP_ENTRY_BYTES * map.size();
            }
            case Collection<?> collection -> {
                collection.forEach(element -> addReference(element, owner));
                return (long) (collection instanceof Set<?> ? MAP_ENTRY_BYTES : REFERENCE_BYTES) * collection.size();
            }
            case CharSequence text -> {
                return ARRAY_HEADER_BYTES + (long) text.length();
            }
            case BitSet bits -> {
                return bits.size() / Byte.SIZE;
            }
            case ByteBuffer buffer -> {
                return buffer.capacity();
            }
            case Optional<?> optional -> addReference(optional.orElse(null), owner);
            case CompletableFuture<?> future
            when future.state() == CompletableFuture.State.SUCCESS -> addReference(future.resultNow(), owner);
            default -> {}
        }
        return 0;
    }

    private static Layout computeLayout(Class<?> type) {
        String packageName = type.getPackageName();
        boolean isSimulated = packageName.startsWith("org.australis.testkit")
                || packageName.startsWith("org.australis.simulation")
                || packageName.startsWith("org.slf4j");
        long byteCount = HEADER_BYTES;
        List<Field> references = new ArrayList<>();
        for (Class<?> current = type; current != null && !isSimulated; current = current.getSuperclass()) {
            for (Field field : current.getDeclaredFields()) {
                if (!Modifier.isStatic(field.getModifiers())) {
                    byteCount += getFieldBytes(field.getType());
                    if (!field.getType().isPrimitive() && field.trySetAccessible()) {
                        references.add(field);
                    }
                }
            }
        }
        boolean isOwner = packageName.startsWith("org.australis")
                && !packageName.startsWith("org.australis.core")
                && !type.isArray()
                && !type.isHidden();
        return new Layout(byteCount, references, isSimulated, isOwner);
    }

    private static int getFieldBytes(Class<?> type) {
        if (type == long.class || type == double.class) {
            return Long.BYTES;
        }
        if (type == short.class || type == char.class) {
            return Short.BYTES;
        }
        return type == byte.class || type == boolean.class ? Byte.BYTES : REFERENCE_BYTES;
    }
}
