# U33: The emulator's SOCKS5 ports take no token, and an oversized frame was not logged

Status: ruled out

Both were old findings of an independent check, by a model, and were now checked by reading.

- The SOCKS5 ports listen on loopback, and connect only to the addresses of the cluster's nodes (`SocksHandshakeHandler`). A node checks the token itself, so the proxy grants nothing that a direct connection does not.
- `TcpConnection` logs a warning with the peer's address before it closes the connection of an oversized frame.
