/** Cluster launcher, WAN emulator, load generator and checkers. */
package org.australis.lab;
