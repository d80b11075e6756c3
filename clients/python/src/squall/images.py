"""Pins images, so that all of a submission's jobs and reruns get the same one."""

import hashlib
import re
import subprocess

_LOOPBACK = re.compile(r"(localhost|127(\.\d{1,3}){3})(:\d+)?/")


def pin_image(image: str) -> str:
    """Adds to `HOST/NAME:TAG` the digest that its registry gives for it now.

    That takes the program skopeo, which uses the keys of `docker login`.
    """
    if "@" in image:
        return image
    verify = f"--tls-verify={not _LOOPBACK.match(image)}"
    command = ["skopeo", "--command-timeout=60s", "inspect", "--raw", verify, f"docker://{image}"]
    ended = subprocess.run(command, capture_output=True, check=False)
    if ended.returncode != 0:
        cause = ended.stderr.decode(errors="replace").strip()
        raise OSError(f"The image {image} could not be found: {cause}")
    return f"{image}@sha256:{hashlib.sha256(ended.stdout).hexdigest()}"
