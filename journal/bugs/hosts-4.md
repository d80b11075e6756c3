# `logs -f` printed everything again after a write that ended inside a character
See [command-16](command-16.md).
