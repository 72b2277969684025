"""Both ends of every connection insist on the hybrid post-quantum key exchange."""

import contextlib
import socket
import ssl
import threading

import pytest
from OpenSSL import SSL

from cluster import TIMEOUT_S
from middleboxes import wait_for_port


def classical(side: int) -> ssl.SSLContext:
    tls = ssl.SSLContext(side)
    tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
    tls.set_ecdh_curve("prime256v1")
    return tls


def test_a_node_takes_the_hybrid_and_refuses_a_classical_exchange(alliance):
    alliance.start_node(1)
    wait_for_port(alliance, "node-1", alliance.ports[1])
    address = ("127.0.0.1", alliance.ports[1])
    with socket.create_connection(address) as plain:
        connection = SSL.Connection(SSL.Context(SSL.TLS_CLIENT_METHOD), plain)
        connection.set_connect_state()
        connection.do_handshake()
        assert connection.get_group_name() == "X25519MLKEM768"
    with socket.create_connection(address) as plain, pytest.raises(ssl.SSLError, match="handshake failure"):
        classical(ssl.PROTOCOL_TLS_CLIENT).wrap_socket(plain)


def test_a_site_refuses_a_classical_exchange_even_with_a_true_nodes_credentials(alliance):
    alliance.admit("a")
    tls, errors = classical(ssl.PROTOCOL_TLS_SERVER), []
    tls.load_cert_chain(alliance.folder / "node-1/certificate.pem", alliance.folder / "node-1/identity.key")

    def shake_hands(server: socket.socket) -> None:
        try:
            tls.wrap_socket(server.accept()[0], server_side=True).close()
        except ssl.SSLError as error:
            errors.append(error.reason)

    with contextlib.closing(socket.create_server(("127.0.0.1", alliance.ports[1]))) as server:
        thread = threading.Thread(target=shake_hands, args=[server], daemon=True)
        thread.start()
        findings = alliance.attempt("doctor --kit a --timeout 5s").stdout
        thread.join(TIMEOUT_S)
    assert errors == ["NO_SUITABLE_KEY_SHARE"]
    assert "TLS inspection" in findings
