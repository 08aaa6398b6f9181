package org.australis.engine.expression;

import java.util.LinkedHashMap;

/** Shares one class, and so one JIT compilation, among all expressions of the process that have the same shape. */
final class KernelCache {
    /** An evicted class is unloaded when the last query that uses it is gone. */
    private static final int MAX_KERNEL_COUNT = 1024;

    private static final LinkedHashMap<Kernel.Shape, Kernel> KERNELS = new LinkedHashMap<>(64, 0.75f, true);

    private KernelCache() {}

    static synchronized Kernel getKernel(Kernel.Shape shape) {
        Kernel kernel = KERNELS.computeIfAbsent(shape, KernelGenerator::generateKernel);
        if (KERNELS.size() > MAX_KERNEL_COUNT) {
            KERNELS.pollFirstEntry();
        }
        return kernel;
    }
}
