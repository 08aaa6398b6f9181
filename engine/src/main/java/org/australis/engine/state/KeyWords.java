package org.australis.engine.state;

import java.util.Arrays;

/** The keys of a {@link KeyTable}, which its indexes append to. Key {@code i} is {@code width} words at {@code i * width}. */
final class KeyWords {
    final int width;
    long[] words;
    int capacity;
    int size;
    Runnable resizeListener = () -> {};

    KeyWords(int width, int capacity) {
        this.width = width;
        this.capacity = capacity;
        words = new long[Math.multiplyExact(capacity, width)];
    }

    void doubleCapacity() {
        resizeListener.run();
        capacity = Math.multiplyExact(capacity, 2);
        words = Arrays.copyOf(words, Math.multiplyExact(capacity, width));
    }
}
