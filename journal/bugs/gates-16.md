# `export --out` replaced links, pipes and `FILE.partial`
See [gates-2](gates-2.md).
