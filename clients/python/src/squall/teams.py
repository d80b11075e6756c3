"""What the cluster says of teams and their usage."""

from dataclasses import dataclass

from ._json import Json


@dataclass(frozen=True, slots=True)
class Team:
    """The queues whose names start alike. A `max_slots` of 0 means no limit."""

    name: str
    queue_prefix: str
    weight: int
    max_slots: int
    queued: int
    running: int
    running_slots: int

    @staticmethod
    def from_json(team: Json) -> "Team":
        return Team(
            name=team["name"],
            queue_prefix=team.get("queuePrefix", ""),
            weight=team.get("weight", 0),
            max_slots=team.get("maxSlots", 0),
            queued=int(team.get("queued", 0)),
            running=int(team.get("running", 0)),
            running_slots=int(team.get("runningSlots", 0)),
        )


@dataclass(frozen=True, slots=True)
class UsageRow:
    """What the attempts of a team, a queue, a sweep or a submitter took.

    Attributes:
        name: Empty for the row that adds up the smallest of very many, and jobs in no sweep.
        jobs: How many had their first attempt.
        cost: Their slots' shares of their workers' prices.
        lost_slot_seconds: In those that lost their machines, or were handed back with no save.
    """

    name: str
    is_team: bool
    slot_seconds: float
    jobs: int
    cost: float = 0
    lost_slot_seconds: float = 0

    @staticmethod
    def from_json(row: Json) -> "UsageRow":
        return UsageRow(
            name=row.get("name", ""),
            is_team=row.get("isTeam", False),
            slot_seconds=float(row.get("slotSeconds", 0)),
            jobs=int(row.get("jobs", 0)),
            cost=float(row.get("cost", 0)),
            lost_slot_seconds=float(row.get("lostSlotSeconds", 0)),
        )
