"""Why a call did not succeed. The message names the cause and the next step."""


class SquallError(Exception):
    """Any refusal or failure of a call."""


class InvalidError(SquallError):
    """The input is bad or too large. Nothing was saved."""


class DeniedError(SquallError):
    """The token is wrong or lacks the right, or the servers are not the token's."""


class NotFoundError(SquallError):
    """There certainly is no such job or sweep."""


class ConflictError(SquallError):
    """The key was used for other jobs, or the job is not in a state for this."""


class OverloadedError(SquallError):
    """The cluster refused until the client gave up. Nothing was saved."""


class UnavailableError(SquallError):
    """No server answered in time. The call may have taken effect: repeat it with the same key."""


class StoreUnavailableError(UnavailableError):
    """It was the store that did not answer in time."""


class JobError(SquallError):
    """The job of an `Executor`'s call failed or was cancelled. The message has its output."""


class DamagedError(SquallError):
    """An object is missing from the store, or is not what its digest says."""
