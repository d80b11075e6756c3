"""A real registry that asks for a password, and small images of BusyBox to put in it."""

import base64
import json
import shutil
import socket
from pathlib import Path

from driver.processes import Process
from driver.waiting import until

from faults.host import Host

PROGRAMS = ("skopeo", "umoci", "busybox", "docker-registry")
ADDRESS = "127.0.0.1:5000"
LOGIN = "tester:secret"
PASSWORDS = "tester:$2b$04$Izf0BvShCAnBdKq9DHtbdu7E67baM6kug1biEG8qdrEfZBOP9X5D6\n"


def build(host: Host, version: str, more: str = "") -> str:
    """Its second layer removes /gone, writes /version, and runs `more` in the image's root."""
    layout, bundle = host.new_path("layout"), host.new_path("bundle")
    script = f"""
        umoci init --layout {layout}
        umoci new --image {layout}:it
        umoci unpack --image {layout}:it {bundle}
        cd {bundle}/rootfs
        mkdir -p usr/bin opt/tools
        ln -s /usr/bin bin
        cp {shutil.which("busybox")} usr/bin
        for name in $(busybox --list); do ln -s /bin/busybox usr/bin/$name || true; done
        printf '#!/bin/sh\\necho tool of $(cat /version)\\n' > opt/tools/tool
        chmod 755 opt/tools/tool
        touch gone
        umoci repack --refresh-bundle --image {layout}:it {bundle}
        rm gone
        echo {version} > version
        {more}
        umoci repack --image {layout}:it {bundle}
        umoci config --image {layout}:it --config.env PATH=/opt/tools:/bin \
          --config.env FROM=image --config.env BOTH=image
    """
    host.run("sh", "-ec", script)
    return f"oci:{layout}:it"


class Registry:
    def __init__(self, host: Host) -> None:
        self._host = host
        settings = {
            "version": "0.1",
            "storage": {"filesystem": {"rootdirectory": str(host.new_folder("registry"))}},
            "http": {"addr": ADDRESS},
            "auth": {"htpasswd": {"realm": "r", "path": str(host.write("passwords", PASSWORDS))}},
        }
        self._settings = host.write("registry.yml", json.dumps(settings))
        login = {"auths": {ADDRESS: {"auth": base64.b64encode(LOGIN.encode()).decode()}}}
        self.keys: Path = host.write("auth.json", json.dumps(login))
        self.env = {"REGISTRY_AUTH_FILE": str(self.keys)}
        self.process = self.start()

    def start(self) -> Process:
        def listens() -> bool:
            with socket.socket() as probe:
                return probe.connect_ex(("127.0.0.1", 5000)) == 0

        process = self._host.spawn("docker-registry", "serve", self._settings, name="registry")
        until(listens, 30, "the registry listens")
        return process

    def push(self, image: str, tag: str = "latest") -> str:
        name = f"{ADDRESS}/team/bench:{tag}"
        copy = ("skopeo", "--insecure-policy", "copy", "--dest-tls-verify=false")
        self._host.run(*copy, image, f"docker://{name}", env=self.env)
        return name
