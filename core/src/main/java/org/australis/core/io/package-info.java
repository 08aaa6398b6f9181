/**
 * The injected I/O interfaces. Protocol code uses no thread, socket, file, system clock or unseeded random source of
 * its own, so the same code runs in a process and in the simulation. Every method is called, and every callback runs,
 * on the one thread of the environment. No callback runs inside the call that requested it.
 */
package org.australis.core.io;
