"""A build that loses its first machine, and passes on its second."""

from audit.record import Json
from audit.tests.story import Story, ended

_FIRST = ("1 started - 0", "1 saved s1 1", "1 saved s2 2", "1 given i in", "1 wrote stale out")
_SECOND = ("2 given i in", "2 wrote fresh out")


def build(
    start: str = "s2 2",
    listed: str = "fresh",
    code: int = 0,
    result: Json | None = None,
    **facts: object,
) -> Story:
    view = ended("released", code, output="run 2\n") | {"id": "j"}
    view["result"] |= {"files": [{"path": "out", "sha256": listed}]} | (result or {})
    usual: Json = {
        "sort": "saving",
        "source": "",
        "uploaded": {"in": "i"},
        "view": view,
        "ledger": [*_FIRST, f"2 started {start}", *_SECOND],
        "accepted": ["s1", "s2"],
        "fetched": {"out": listed},
        "log": "run 2\n",
    }
    return Story().census().note("build", **usual | facts)


def second_run() -> Story:
    """It begins without the last save of a failure that was in doubt."""
    story = build("s1 1")
    story.record.noted("build")[0].facts["view"]["attempts"][0]["failedInDoubt"] = True
    return story


_LACKING = {"files": [], "lacksFiles": True}

PLANTED = {
    "outputs": {
        "a stale run's files are listed": build(listed="stale"),
        "a stale run wrote over them": build(fetched={"out": "stale"}),
        "the log is a stale run's": build(log="run 1\n"),
        "a pass lacks its files": build(result=_LACKING, fetched={}),
        "a sound build fails": build(code=1),
    },
    "inputs": {
        "other bytes are given": build(uploaded={"in": "other"}),
        "a file is left out": build(uploaded={"in": "i", "more": "m"}),
        "they are not the source's": build(source="j"),
    },
    "stored-resumption": {
        "an older save is given": build("s1 1"),
        "a second run lacks an accepted save": second_run(),
        "no save is given": build("- 0"),
        "half a save is given": build("half 2", accepted=[]),
        "half a save is accepted": build(accepted=["half"]),
    },
}

LAWFUL = {
    "a build resumes and passes": build(),
    "a save that was not accepted is dropped": build("s1 1", accepted=["s1"]),
    "a failure lacks its files": build(code=1, result=_LACKING, sort="failing", fetched={}),
}
