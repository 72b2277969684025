"""An upload's body, as `spec/protocol.md` gives it under "The trailer"."""

from dataclasses import dataclass, replace
from pathlib import Path

from blake3 import blake3
from wire import sign, varint

DIGEST_BYTES, SIGNATURE_BYTES = 32, 64


@dataclass(frozen=True)
class Body:
    words: bytes
    commitments: bytes
    proof: bytes
    signature: bytes
    #: The fields of the `upload proof` before the hash of the words, and between that and the last two.
    place: bytes
    terms: bytes

    @staticmethod
    def kept_in(file: Path) -> "Body | None":
        """Reads an agent's `masked-upload`, if it is whole. It has words, a trailer and that one's length."""
        kept = file.read_bytes() if file.exists() else b""
        end_of_words = len(kept) - 8 - int.from_bytes(kept[-8:], "little")
        if end_of_words <= 0:
            return None
        words, trailer = kept[:end_of_words], kept[end_of_words:-8]
        place, found, rest = trailer.partition(blake3(words).digest())
        if not found:
            return None
        # The ring index and the absent pledge take a byte each. The statement's digest follows.
        terms, rest = rest[: 2 + DIGEST_BYTES], rest[2 + DIGEST_BYTES :]
        hashes, rest = rest[: 2 * DIGEST_BYTES], rest[2 * DIGEST_BYTES :]
        proof, before = _last_field(rest, hashes[DIGEST_BYTES:])
        commitments, _ = _last_field(before, hashes[:DIGEST_BYTES])
        return Body(words, commitments, proof, rest[:SIGNATURE_BYTES], place, terms)

    def to_bytes(self) -> bytes:
        return self.words + self.commitments + self.proof + self.signature

    def signed_by(self, kit: Path) -> "Body":
        words, *others = (blake3(part).digest() for part in (self.words, self.commitments, self.proof))
        statement = self.place + words + self.terms + b"".join(others)
        return replace(self, signature=sign(kit, "upload proof", statement))


def with_a_flip(content: bytes, at: int) -> bytes:
    return content[:at] + bytes([content[at] ^ 1]) + content[at + 1 :]


def _last_field(encoded: bytes, digest: bytes) -> tuple[bytes, bytes]:
    """The bytes with this hash that end the record, and all that comes before their length."""
    for length in range(1, len(encoded)):
        start = len(encoded) - length
        if encoded.endswith(varint(length), 0, start) and blake3(encoded[start:]).digest() == digest:
            return encoded[start:], encoded[: start - len(varint(length))]
    raise ValueError("the kept trailer lacks a field that it has signed")
