# `export --out` replaced links, pipes and `FILE.partial`

Found by the models that searched 0.2.0 for bugs.

See [gates-2](gates-2.md).
