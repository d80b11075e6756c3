"""Deciding which servers to trust."""

import base64
import hashlib
import socket
import ssl
import sys

_MOST_KNOWN = 16
_OWN_CA = "'commonName', 'Squall cluster "

# By pin, and then by the CA's certificate. Each value is replaced whole, so threads need no lock.
_KNOWN: dict[str, dict[bytes, ssl.SSLContext]] = {}


def trusting(ca_file: str | None) -> ssl.SSLContext:
    """Trusts the certificates in a file, or else the system's, and checks host names."""
    return ssl.create_default_context(cafile=ca_file)


def pin_in(ca_file: str | None) -> str | None:
    """A pin of the key of a cluster's own CA, if the file holds that alone."""
    if ca_file is None:
        return None
    context = trusting(ca_file)
    keys = {_key(it) for it in context.get_ca_certs(binary_form=True)}
    is_own = all(_OWN_CA in str(it["subject"]) for it in context.get_ca_certs())
    return _digest(keys.pop()) if is_own and len(keys) == 1 else None


def known(pin: str) -> list[ssl.SSLContext]:
    """What `pinned` has returned, the newest first."""
    return list(_KNOWN.get(pin, {}).values())


def pinned(pin: str, address: tuple[str, int], timeout_s: float) -> ssl.SSLContext:
    """Trusts the servers of the one CA that is pinned, under any host name.

    A pin is only a hash, so a first connection, on which nothing is sent, fetches the CA's
    certificate. Anyone can show that one: the context returned checks what it really signed.
    """
    unverified = _without_host_names()
    unverified.verify_mode = ssl.CERT_NONE
    with (
        socket.create_connection(address, timeout_s) as plain,
        unverified.wrap_socket(plain, server_hostname=address[0]) as secured,
    ):
        chain = _chain(secured)
    for certificate in chain:
        if pin in (_digest(certificate), _digest(_key(certificate))):
            # The CA gets a new certificate, for the same key, when it must permit more hosts.
            newest = next(each for each in chain if _key(each) == _key(certificate))
            context = _without_host_names()
            context.load_verify_locations(cadata=newest)
            earlier = [it for it in _KNOWN.get(pin, {}).items() if it[0] != newest]
            _KNOWN[pin] = dict([(newest, context), *earlier[:_MOST_KNOWN]])
            return context
    raise ssl.SSLCertVerificationError(
        ssl.SSL_ERROR_SSL, "it belongs to another cluster than the token does"
    )


def _digest(data: bytes) -> str:
    return base64.urlsafe_b64encode(hashlib.sha256(data).digest()).decode().rstrip("=")


def _key(certificate: bytes) -> bytes:
    """A certificate's public key, which in X.509 version 3 is the seventh of its signed fields."""
    fields = _split(_split(certificate)[0])[0]
    if fields[:1] != b"\xa0":
        return b""
    for _ in range(6):
        fields = _split(fields)[1]
    return _split(fields)[0]


def _split(der: bytes) -> tuple[bytes, bytes]:
    """The content of the first DER element, and what follows that element."""
    if len(der) < 2 or der[0] & 0x1F == 0x1F or der[1] == 0x80:
        # Long tags and open lengths could make us see other fields than OpenSSL does.
        raise ssl.SSLCertVerificationError(ssl.SSL_ERROR_SSL, "its certificate is malformed")
    start, length = 2, der[1]
    if length > 0x7F:
        start += length & 0x7F
        length = int.from_bytes(der[2:start], "big")
    return der[start : start + length], der[start + length :]


def _without_host_names() -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    return context


def _chain(secured: ssl.SSLSocket) -> list[bytes]:
    if sys.version_info >= (3, 13):
        return secured.get_unverified_chain()
    # Python 3.10 to 3.12 have the same call, under a private name.
    chain = secured._sslobj.get_unverified_chain()  # type: ignore[attr-defined]
    return [ssl.PEM_cert_to_DER_cert(each.public_bytes()) for each in chain or []]
