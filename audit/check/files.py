"""Checks on what the store holds and gives to jobs, against what their commands wrote down."""

import json
from collections.abc import Iterator

from audit.api import state_of
from audit.check.history import History, epoch_of, epochs_that_ran
from audit.record import Json


def builds(history: History) -> list[Json]:
    return [note.facts for note in history.record.noted("build")]


def logged(build: Json, event: str) -> list[tuple[int, str, str]]:
    """Each has an epoch, a digest, and a path or a step."""
    lines = [words for words in map(str.split, build["ledger"]) if len(words) == 4]
    return [(int(epoch), digest, name) for epoch, what, digest, name in lines if what == event]


def _files(build: Json, event: str, epoch: int) -> dict[str, str]:
    return {path: digest for at, digest, path in logged(build, event) if at == epoch}


def _is_of(build: Json, epoch: int) -> bool:
    result = build["view"]["result"]
    listed = {one["path"]: one["sha256"] for one in result.get("files", [])}
    texts = (result.get("output", ""), build["log"])
    same = listed == build["fetched"] == _files(build, "wrote", epoch)
    return same and all(f"run {epoch}\n" in text for text in texts)


def outputs(history: History) -> Iterator[str]:
    """A result has the files and the log of its own run. Only a failure may lack them."""
    for build in builds(history):
        view = build["view"]
        result, passed = view.get("result", {}), state_of(view) == "succeeded"
        if not result or passed == (build["sort"] == "failing"):
            yield f"a {build['sort']} build is {state_of(view)}: {json.dumps(build)}"
        elif passed or not result.get("lacksFiles"):
            ran = epochs_that_ran(view, epoch_of(result))
            if result.get("finallyFailed"):
                ran = [epoch_of(one) for one in view["attempts"]]
            if not any(_is_of(build, epoch) for epoch in ran):
                yield f"its files are not those of its result's run: {json.dumps(build)}"


def inputs(history: History) -> Iterator[str]:
    """Every run that got to its end had just what was uploaded, or its source's recorded files."""
    by_id = {build["view"]["id"]: build for build in builds(history)}
    for build in by_id.values():
        due = by_id[build["source"]]["fetched"] if build["source"] else build["uploaded"]
        for epoch in {epoch for epoch, _, _ in logged(build, "wrote")}:
            if _files(build, "given", epoch) != due:
                yield f"epoch {epoch} was not given {due}: {json.dumps(build)}"


def resumes(build: Json) -> list[tuple[int, str, str]]:
    return [start for start in logged(build, "started") if start[2] != "0"]


def stored_resumption(history: History) -> Iterator[str]:
    """A run starts from a whole save of an earlier one, and none that was accepted is newer."""
    for build in builds(history):
        saves = {digest: (epoch, int(step)) for epoch, digest, step in logged(build, "saved")}
        if not saves.keys() >= set(build["accepted"]):
            yield f"a save that it never made was accepted: {json.dumps(build)}"
        for epoch, digest, _ in resumes(build):
            if digest not in saves or saves[digest][0] >= epoch:
                yield f"epoch {epoch} resumed from no earlier save: {json.dumps(build)}"
        accepted = [saves[one] for one in build["accepted"] if one in saves]
        for epoch, digest, _ in logged(build, "started"):
            if any(save[0] < epoch and save > saves.get(digest, (0, 0)) for save in accepted):
                yield f"epoch {epoch} lacks an accepted save: {json.dumps(build)}"
