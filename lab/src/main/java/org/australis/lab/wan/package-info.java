/**
 * The WAN emulator: a SOCKS5 proxy with one loopback port per region, which delays, limits and withholds the traffic of
 * a local cluster. It runs in its own process, so the server contains no fault-injection code.
 */
package org.australis.lab.wan;
