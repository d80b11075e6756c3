"""What makes it harmless to send a call twice, and what a refusal of one copy says of the other."""

import re
import secrets
from http import HTTPStatus
from urllib.parse import urlsplit

from ._json import Json

_SUBMISSIONS = {"/v1/jobs", "/v1/sweeps", "/v1/reruns"}
_SETTINGS = {"/v1/fleet", "/v1/queues", "/v1/pools", "/v1/teams", "/v1/teams/remove"}
_CONFLICT_ONLY_BY_KEY = _SUBMISSIONS | _SETTINGS
_KEYED = _CONFLICT_ONLY_BY_KEY | {
    "/v1/actions",
    "/v1/tokens/revoke",
    "/v1/cluster/add",
    "/v1/cluster/remove",
    "/v1/sso",
    "/v1/store",
    "/v1/webhooks",
    "/v1/webhooks/remove",
}
_ON_JOBS = re.compile(r"/v1/(actions|reruns|jobs/[^/]+/cancel)")
_READS_BY_POST = re.compile(r"/v1/(query/.*|cluster/backup|visits/.*|jobs/[^/]+/file)")


def draw() -> str:
    return f"k{secrets.token_urlsafe(15)}"


def ensure(path: str, body: Json) -> Json:
    """The body, with a random key and call ID if it takes them and has none.

    A new token's key is its secret.
    """
    route = urlsplit(path).path
    if route in _SUBMISSIONS and not (body.get("callId") or body.get("call_id")):
        body = {name: value for name, value in body.items() if name != "call_id"}
        body["callId"] = draw()
    if route in _KEYED and not body.get("key"):
        return body | {"key": draw()}
    if route == "/v1/tokens" and not body.get("secret"):
        return body | {"secret": f"sq_{secrets.token_urlsafe(32)}"}
    return body


def holds_for_every_attempt(path: str, is_post: bool, status: int) -> bool:
    """Whether a refusal shows that no other attempt at the call changes anything either.

    Bad input and missing rights are refused at any time, and a job that is gone does not return.
    But a rerun that finds nothing to do may find something later.
    """
    route = urlsplit(path).path
    if not is_post or _READS_BY_POST.fullmatch(route):
        return True
    if status == HTTPStatus.NOT_FOUND:
        return bool(_ON_JOBS.fullmatch(route))
    if status == HTTPStatus.CONFLICT:
        return route in _CONFLICT_ONLY_BY_KEY
    if status == HTTPStatus.BAD_REQUEST:
        return route != "/v1/reruns"
    return status != HTTPStatus.UNAUTHORIZED
