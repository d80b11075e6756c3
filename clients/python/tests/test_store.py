"""Uploads to a store that is not to be trusted, with no cluster."""

import base64
import hashlib
import random
import stat
import tempfile
import threading
import unittest
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from squall import _downloads, errors
from squall._file_sets import StoredFile
from squall._inputs import LocalFile
from squall._json import Json
from squall._store import Part, Store, StoreDownError
from squall._uploads import Upload


class Bucket:
    """Each PUT meets the next of its faults. After a "move", new objects get other names.

    As Amazon's S3 does, it refuses a checksum that the address does not sign.
    """

    def __init__(self, faults: list[str]) -> None:
        self.objects: dict[str, bytes] = {}
        self.place = "old"
        self.generation = 0
        bucket = self

        class Handler(BaseHTTPRequestHandler):
            def do_PUT(self) -> None:
                body = self.rfile.read(int(self.headers["Content-Length"]))
                fault = faults.pop() if faults else ""
                body = body[::-1] if fault == "damage" else body
                md5 = base64.b64encode(hashlib.md5(body).digest()).decode()
                name, _, signed = self.path.partition("?")
                matches = signed == self.headers["Content-MD5"] == md5
                refused = fault in ("move", "empty") or not matches
                page = b"<html>Down</html>" if fault == "page" else b""
                bucket.place = "new" if fault == "move" else bucket.place
                if fault == "empty":
                    bucket.generation += 1
                    bucket.objects.clear()
                elif not refused and not page:
                    bucket.objects[name.strip("/")] = body
                self.send_response_only(400 if refused else 200)
                self.send_header("ETag", "1")
                self.send_header("Content-Length", str(len(page)))
                self.end_headers()
                self.wfile.write(page)

        self.server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        threading.Thread(target=self.server.serve_forever, args=(0.01,), daemon=True).start()

    def call(self, _path: str, request: Json) -> Json:
        def destination(wanted: Json) -> Json:
            name, md5 = f"{self.place}/{wanted['label']}", wanted.get("md5", {}).get("0", "")
            url = f"http://127.0.0.1:{self.server.server_port}/{name}?{md5}"
            lacks_md5 = request.get("withMd5") and not md5
            return {"name": name, "partBytes": 0, "urls": ["" if lacks_md5 else url]}

        destinations = [destination(it) for it in request.get("objects", [])]
        return {"upload": "u", "destinations": destinations, "generation": self.generation}


class StoreTest(unittest.TestCase):
    def setUp(self) -> None:
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        self.dir = Path(folder.name)

    def test_what_is_called_stored_is_whole_whatever_answers_and_wherever_it_moves(self) -> None:
        files = []
        for name in "abc":
            (path := self.dir / name).write_bytes(random.Random(name).randbytes(2 << 20))
            files.append(LocalFile(name, path, 2 << 20, written_ns=path.stat().st_mtime_ns))
        for seed in range(4):
            bucket = Bucket(random.Random(seed).sample(["", "move", "empty", "page", "damage"], 5))
            self.addCleanup(bucket.server.server_close)
            self.addCleanup(bucket.server.shutdown)
            upload = Upload(Store(bucket.call, 60, None))
            self.addCleanup(upload.close)

            for stored in upload.files(files, {})["files"]:
                data = bucket.objects.get(stored["object"], b"")
                self.assertEqual(hashlib.sha256(data).hexdigest(), stored["sha256"], seed)

    def test_damage_is_final_only_once_the_servers_name_the_same_place_again(self) -> None:
        (self.dir / "README").touch()
        (self.dir / "half").write_bytes(b"wrong")
        (self.dir / "whole").write_bytes(b"right")
        file = StoredFile("out", 5, hashlib.sha256(b"right").hexdigest(), object="f1")
        places: list[str] = []

        def call(_route: str, request: Json) -> Json:
            if request.get("afterDamage") and len(places) > 1:
                places.pop(0)
            return {"urls": [(self.dir / places[0]).as_uri()], "folder": f"{self.dir}/README"}

        store = Store(call, 60, None)
        self.addCleanup(store.close)
        places[:] = ["half"]
        self.assertEqual(1, len(_downloads.into(store, self.dir, [file])))
        places[:] = ["gone", "half", "whole"]
        self.assertEqual([], _downloads.into(store, self.dir, [file]))
        self.assertEqual(b"right", (self.dir / "out").read_bytes())

    def test_an_upload_that_is_never_joined_gives_up(self) -> None:
        (path := self.dir / "a").write_bytes(b"1")
        (self.dir / "README").touch()
        rounds = iter(range(1_000))

        def call(route: str, _request: Json) -> Json:
            next(rounds)
            if route.endswith("finish"):
                raise errors.NotFoundError("The parts are gone.")
            urls = [(self.dir / "f1").as_uri()]
            destination = {"name": "f1", "partBytes": 1, "multipartId": "1", "urls": urls}
            return {"upload": "u", "destinations": [destination], "folder": f"{self.dir}/README"}

        moved: list[int] = []
        upload = Upload(Store(call, 0.3, moved.append))
        self.addCleanup(upload.close)

        with self.assertRaises(errors.UnavailableError):
            upload.files([LocalFile("a", path, 1, written_ns=path.stat().st_mtime_ns)], {})
        self.assertEqual(moved, [1])

    def test_what_is_written_to_a_shared_folder_has_its_access_and_needs_its_marker(self) -> None:
        self.dir.chmod(0o770)
        file, marker = self.dir / "inputs/f1", self.dir / "README"
        store = Store(lambda *_: {}, 0, None)
        self.addCleanup(store.close)
        with self.assertRaises(StoreDownError):
            store.put(file.as_uri(), str(marker), Part(lambda *_: [b"1"], 0, 1))

        marker.touch()
        store.put(file.as_uri(), str(marker), Part(lambda *_: [b"1"], 0, 1))

        modes = [stat.S_IMODE(it.stat().st_mode) for it in (file.parent, file)]
        self.assertEqual(modes, [0o770, 0o660])
