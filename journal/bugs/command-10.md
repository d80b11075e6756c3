# `--file` shipped another file, or left one out

Found by the models that searched 0.2.0 for bugs.

The path was normalised as text, so `latest/../config` skipped the link. Whatever in a folder was not an ordinary file was passed over.

Files are now read by the path as given, and `--cwd` follows a link that `..` leads out of. A broken link, a pipe, a socket or a name that is not UTF-8 in a shipped folder is refused.

Tests: two in `SubmitTest`. Cost: a folder with such an entry must be tidied, or its files named.
