"""Encrypts what a trainer sends through a launcher's pipes, and what its ranks send to each other.

Both sides derive a key with X25519 and HKDF. The bytes then travel in *records* of AES-256-GCM.
"""

from __future__ import annotations

import hmac
import itertools
import socket
from collections.abc import Iterator

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

_KEY_BYTES = 32
_TAG_BYTES = 16
_BYTES_IN_A_RECORD = 1 << 16


def encrypted_message(agent_key: bytes, message: memoryview) -> tuple[int, Iterator[bytes]]:
    """The length and the pieces of a message that only the agent can read (spec/trainer-link.md)."""
    own = X25519PrivateKey.generate()
    public = own.public_key().public_bytes_raw()
    shared = own.exchange(X25519PublicKey.from_public_bytes(agent_key))
    records = _Cipher(shared, b"wardround link v1", public + agent_key).encrypt(message)
    tags = len(range(0, len(message), _BYTES_IN_A_RECORD))
    pieces = itertools.chain([public + next(records, b"")], records)
    return _KEY_BYTES + len(message) + tags * _TAG_BYTES, pieces


class EncryptedSocket:
    """A connection between two ranks, with those methods of a socket that `Link` uses.

    Each record follows its length. A damaged one ends the connection.
    """

    def __init__(self, connection: socket.socket, secret: bytes, *, is_caller: bool) -> None:
        """Raises `ConnectionError` unless the other side knows the `secret`, which is itself never sent."""
        self._connection, self._unread = connection, memoryview(b"")
        own = X25519PrivateKey.generate()
        connection.sendall(ours := own.public_key().public_bytes_raw())
        theirs = self._read(_KEY_BYTES)
        try:
            shared = own.exchange(X25519PublicKey.from_public_bytes(theirs))
        except ValueError:
            raise ConnectionError("it has sent no key") from None
        # With the roles in the keys, a stranger cannot pass by sending this side's own bytes back.
        role, other_role = (b"caller", b"rank 0") if is_caller else (b"rank 0", b"caller")
        self._outgoing = _Cipher(shared, secret, role + ours + theirs)
        self._incoming = _Cipher(shared, secret, other_role + theirs + ours)
        self.sendall(role)
        if not hmac.compare_digest(self._next_record(), other_role):
            raise ConnectionError("it does not know the job's secret")

    def fileno(self) -> int:
        return self._connection.fileno()

    def setblocking(self, blocks: bool) -> None:
        self._connection.setblocking(blocks)

    def shutdown(self, how: int) -> None:
        self._connection.shutdown(how)

    def close(self) -> None:
        self._connection.close()

    def sendall(self, data: bytes | memoryview) -> None:
        if memoryview(data).nbytes:
            for record in self._outgoing.encrypt(memoryview(data).cast("B")):
                self._connection.sendall(len(record).to_bytes(4, "little") + record)

    def recv_into(self, buffer: memoryview) -> int:
        self._unread = self._unread or memoryview(self._next_record())
        count = min(buffer.nbytes, len(self._unread))
        buffer.cast("B")[:count], self._unread = self._unread[:count], self._unread[count:]
        return count

    def _next_record(self) -> bytes:
        """It is empty if the connection has ended."""
        length = min(int.from_bytes(self._read(4), "little"), _BYTES_IN_A_RECORD + _TAG_BYTES)
        try:
            return self._incoming.decrypt(self._read(length))
        except InvalidTag:
            return b""

    def _read(self, length: int) -> bytes:
        """It is shorter if the connection ends first."""
        data = b""
        while len(data) < length and (piece := self._connection.recv(length - len(data))):
            data += piece
        return data


class _Cipher:
    """The records of one key. Their numbers are their nonces, so none can be dropped or repeated."""

    def __init__(self, shared: bytes, salt: bytes, info: bytes) -> None:
        self._aes = AESGCM(HKDF(SHA256(), _KEY_BYTES, salt, info).derive(shared))
        self._numbers = itertools.count()

    def encrypt(self, data: memoryview) -> Iterator[bytes]:
        for start in range(0, len(data), _BYTES_IN_A_RECORD):
            yield self._aes.encrypt(self._next_nonce(), bytes(data[start : start + _BYTES_IN_A_RECORD]), None)

    def decrypt(self, record: bytes) -> bytes:
        return self._aes.decrypt(self._next_nonce(), record, None)

    def _next_nonce(self) -> bytes:
        return next(self._numbers).to_bytes(12, "little")
