"""Finds the variables that shipped code may read where the call's runner cannot watch."""

import ast
import functools
import re
from collections.abc import Iterator
from typing import NamedTuple

# Also in the code of another Python.
_SHELL_NAME = re.compile(r"""(?:\$\{*|(?:getenv\(|environ(?:\.get\(|\[))["'])(\w+)""")


class IndirectReads(NamedTuple):
    from_copies: frozenset[str]
    in_shells: frozenset[str]


@functools.lru_cache(maxsize=1_000)
def indirect_reads(source: bytes) -> IndirectReads:
    try:
        nodes = list(ast.walk(ast.parse(source)))
    except (SyntaxError, ValueError):
        nodes = []  # No call can import it either.
    unused = {node.value for node in nodes if isinstance(node, ast.Expr)}
    texts = {
        node: node.value
        for node in nodes
        if isinstance(node, ast.Constant) and isinstance(node.value, str) and node not in unused
    }
    direct = {name for node in nodes for name in _set_or_read_directly(node)}
    return IndirectReads(
        frozenset(text for node, text in texts.items() if node not in direct),
        frozenset(name for text in texts.values() for name in _SHELL_NAME.findall(text)),
    )


def _set_or_read_directly(node: ast.AST) -> Iterator[ast.expr | None]:
    match node:
        case ast.Dict(keys) if None in keys:
            yield from keys[len(keys) - keys[::-1].index(None) :]
        case ast.Subscript(_, name, ast.Store() | ast.Del()):
            yield name
        case (
            ast.Subscript(ast.Attribute(_, "environ"), name)
            | ast.Compare(name, _, [ast.Attribute(_, "environ")])
            | ast.Call(
                ast.Attribute(ast.Attribute(_, "environ")) | ast.Attribute(_, "getenv"), [name, *_]
            )
        ):
            yield name
