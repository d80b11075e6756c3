"""Submit jobs to a Squall cluster, follow their results, and checkpoint inside them."""

from .checkpoint import load_checkpoint, save_checkpoint
from .client import Client
from .errors import (
    ConflictError,
    DeniedError,
    InvalidError,
    NotFoundError,
    OverloadedError,
    SquallError,
    UnavailableError,
)
from .replies import Counts, Job, Page, Result, State, Waiver
from .requests import File, JobSpec, Selection, SweepOptions

__all__ = [
    "Client",
    "ConflictError",
    "Counts",
    "DeniedError",
    "File",
    "InvalidError",
    "Job",
    "JobSpec",
    "NotFoundError",
    "OverloadedError",
    "Page",
    "Result",
    "Selection",
    "SquallError",
    "State",
    "SweepOptions",
    "UnavailableError",
    "Waiver",
    "load_checkpoint",
    "save_checkpoint",
]
