/** Sessions: ordered message channels that are multiplexed over one connection per peer and traffic class. */
package org.australis.transport.session;
