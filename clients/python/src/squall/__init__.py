"""Submit jobs to a Squall cluster, follow their results, and checkpoint inside them."""

from ._file_sets import StoredFile
from .checkpoint import load_checkpoint, save_checkpoint
from .client import Client
from .errors import (
    ConflictError,
    DamagedError,
    DeniedError,
    InvalidError,
    JobError,
    NotFoundError,
    OverloadedError,
    SquallError,
    UnavailableError,
)
from .executor import Executor
from .images import pin_image
from .replies import Counts, Job, Page, Result, State, Waiver
from .requests import File, JobSpec, Selection, SweepOptions
from .suites import Case, CaseCounts, Change, Comparison
from .teams import Team, UsageRow
from .visits import Live, Output, Visit

__all__ = [
    "Case",
    "CaseCounts",
    "Change",
    "Client",
    "Comparison",
    "ConflictError",
    "Counts",
    "DamagedError",
    "DeniedError",
    "Executor",
    "File",
    "InvalidError",
    "Job",
    "JobError",
    "JobSpec",
    "Live",
    "NotFoundError",
    "Output",
    "OverloadedError",
    "Page",
    "Result",
    "Selection",
    "SquallError",
    "State",
    "StoredFile",
    "SweepOptions",
    "Team",
    "UnavailableError",
    "UsageRow",
    "Visit",
    "Waiver",
    "load_checkpoint",
    "pin_image",
    "save_checkpoint",
]
