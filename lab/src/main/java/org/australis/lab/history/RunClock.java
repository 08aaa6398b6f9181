package org.australis.lab.history;

import java.time.Duration;

/** The elapsed time of a run. It is negative until the load starts. */
record RunClock(long originNanos) {
    long readElapsed() {
        return System.nanoTime() - originNanos;
    }

    void sleepUntil(long elapsed) throws InterruptedException {
        Thread.sleep(Duration.ofNanos(elapsed - readElapsed()));
    }
}
