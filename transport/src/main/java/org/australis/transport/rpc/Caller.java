package org.australis.transport.rpc;

import org.australis.protocol.security.Principal;

/** The sender of one request. */
public record Caller(Principal principal, CallerCheck check) {}
