"""A node's revoked certificate is refused before the token is sent."""

import shutil
import ssl
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from threading import Thread

import pytest
from local_cluster import LocalCluster

import australis


def test_revoked_certificate_gets_no_request(tmp_path: Path) -> None:
    tokens = []

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            tokens.append(self.headers["Authorization"])
            self.wfile.write(b"HTTP/1.0 200 OK\r\nContent-Length: 2\r\n\r\n{}")

    deployment = LocalCluster(tmp_path / "deployment")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)

    def request_status(certificate_directory: Path, token: str) -> None:
        context.load_cert_chain(certificate_directory / "a.crt", certificate_directory / "a.key")
        with australis.connect(deployment.directory / "deploy/client", token=token) as client:
            client.get_status()

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        Thread(target=server.serve_forever, daemon=True).start()
        inventory = tmp_path / "inventory.yaml"
        inventory.write_text(f"nodes: [{{name: a, region: east, host: 127.0.0.1, http_port: {server.server_port}}}]")
        deployment.run_command("init", "--inventory", inventory)
        shutil.copytree(deployment.directory / "certificates", tmp_path / "stolen")
        request_status(tmp_path / "stolen", "before")

        deployment.run_command("init", "--inventory", inventory, "--update", "--revoke", "a")
        with pytest.raises(australis.AustralisError, match="node a is revoked"):
            request_status(tmp_path / "stolen", "after")
        request_status(deployment.directory / "certificates", "renewed")
        server.shutdown()
    assert tokens == ["Bearer before", "Bearer renewed"]
