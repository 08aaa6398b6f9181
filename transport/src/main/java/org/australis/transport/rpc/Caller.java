package org.australis.transport.rpc;

import org.australis.protocol.security.Principal;

/** The sender of one request. For {@code isForeign}, see {@code Session.isForeign}. */
public record Caller(Principal principal, boolean isForeign, CallerCheck check) {}
