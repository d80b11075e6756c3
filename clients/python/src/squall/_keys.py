"""What makes it harmless to send a call twice, and what a refusal of one copy says of the other."""

import re
import secrets
from urllib.parse import urlsplit

from ._json import Json
from .errors import SquallError, UnavailableError

_SUBMISSIONS = {"/v1/jobs", "/v1/sweeps", "/v1/reruns"}
_KEYED = _SUBMISSIONS | {
    "/v1/fleet",
    "/v1/queues",
    "/v1/pools",
    "/v1/teams",
    "/v1/teams/remove",
    "/v1/actions",
    "/v1/tokens/revoke",
    "/v1/cluster/add",
    "/v1/cluster/home",
    "/v1/cluster/remove",
    "/v1/sso",
    "/v1/store",
    "/v1/webhooks",
    "/v1/webhooks/remove",
}
_VISITS = re.compile(r"/v1/jobs/[^/]+/(exec|file)")
_READS_BY_POST = re.compile(
    r"/v1/(query/.*|cluster/backup|objects/(download|read|resolve)|visits/.*|jobs/[^/]+/file)"
)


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
    if (route in _KEYED or _VISITS.fullmatch(route)) and not body.get("key"):
        return body | {"key": draw()}
    if route == "/v1/tokens" and not body.get("secret"):
        return body | {"secret": f"sq_{secrets.token_urlsafe(32)}"}
    return body


def holds_for_every_attempt(path: str, is_post: bool) -> bool:
    """Whether a refusal shows that no other attempt at the call changes anything either.

    No status says so of a change: input that is bad now, such as an unknown webhook, may be sound a
    moment later.
    """
    return not is_post or bool(_READS_BY_POST.fullmatch(urlsplit(path).path))


def refusal_in(error: BaseException) -> BaseException:
    """What a server said, also if another attempt has left the call's outcome unknown."""
    is_in_doubt = isinstance(error, UnavailableError) and isinstance(error.__cause__, SquallError)
    return error.__cause__ if is_in_doubt and error.__cause__ else error
