"""Verifies the certificates of nodes."""

import json
import ssl
from pathlib import Path
from typing import Any

from australis._errors import AustralisError


def create_tls_context(ca_file: Path) -> ssl.SSLContext:
    """Return a context that trusts only `ca_file`, and no certificate that `revocations.v1.json` beside it revokes."""
    min_start_seconds_by_node = _read_revocations(ca_file.with_name("revocations.v1.json"))

    class RevocationCheckingSocket(ssl.SSLSocket):
        def do_handshake(self, block: bool = False) -> None:
            super().do_handshake(block)
            certificate: Any = self.getpeercert()
            node = dict(item for items in certificate["subject"] for item in items).get("commonName", "")
            if ssl.cert_time_to_seconds(certificate["notBefore"]) < min_start_seconds_by_node.get(node, 0):
                raise ssl.SSLCertVerificationError(ssl.SSL_ERROR_SSL, f"the certificate of node {node} is revoked")

    try:
        context = ssl.create_default_context(cafile=ca_file)
    except OSError as error:
        raise AustralisError("invalid", f"cannot load ca_file {ca_file}: {error}") from error
    context.sslsocket_class = RevocationCheckingSocket
    return context


def _read_revocations(file: Path) -> dict[str, int]:
    try:
        return dict(json.loads(file.read_bytes())["min_start_seconds_by_node"])
    except FileNotFoundError:
        return {}
    except (OSError, ValueError, KeyError, TypeError) as error:
        raise AustralisError("invalid", f"cannot load the revoked certificates from {file}: {error!r}") from error
