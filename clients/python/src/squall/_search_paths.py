"""The variables that choose a program's tools and modules, though nothing is seen to read them."""

import os
import re

_NAME = re.compile(r"(PYTHON|LD_LIBRARY_|LIBRARY_|C|PKG_CONFIG_|CLASS|NODE_)?PATH|PERL5LIB|R_LIBS")


def here() -> dict[str, str]:
    return {name: os.environ[name] for name in sorted(filter(_NAME.fullmatch, os.environ))}
