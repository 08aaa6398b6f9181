package org.australis.runtime;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Creates pools of daemon threads that exist only while they have work. */
public final class ThreadPools {
    private static final long IDLE_TIMEOUT_SECONDS = 10;

    private ThreadPools() {}

    public static ExecutorService createPool(String name, int maxThreadCount) {
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                maxThreadCount,
                maxThreadCount,
                IDLE_TIMEOUT_SECONDS,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().daemon().name(name + "-", 1).factory());
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }
}
