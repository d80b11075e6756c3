"""The protocol's JSON."""

import json
from typing import Any

Json = dict[str, Any]

# Escaping all but ASCII would make text up to three times longer than the limits allow for.
_ENCODER = json.JSONEncoder(ensure_ascii=False, separators=(",", ":"))


def encode(value: object) -> bytes:
    return _ENCODER.encode(value).encode()


def present(**fields: object) -> Json:
    """The fields that are not empty or zero, which is what an absent one means."""
    return {name: value for name, value in fields.items() if value}


def encode_with(message: Json, field: str, encoded_items: list[bytes]) -> bytes:
    """A message that is not empty, and one more field: a list of items that are already encoded."""
    return b'%b,"%b":[%b]}' % (encode(message)[:-1], field.encode(), b",".join(encoded_items))


def spelling(value: object) -> str:
    """A member of an Enum of strings is its value, as in JSON, though `str` gives its name."""
    return str.__str__(value) if isinstance(value, str) else str(value)
