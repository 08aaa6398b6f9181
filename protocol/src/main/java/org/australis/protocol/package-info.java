/** Sessions, feeds and the messages that nodes and clients share. */
package org.australis.protocol;
