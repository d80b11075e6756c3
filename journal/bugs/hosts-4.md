# `logs -f` printed everything again after a write that ended inside a character

Found by the models that searched 0.2.0 for bugs.

See [command-16](command-16.md).
