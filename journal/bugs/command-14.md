# Input that was misread in silence

Found by the models that searched 0.2.0 for bugs.

- `--array 1-3,000,000` made four jobs. Three digits after a comma are refused if they start with 0, lie in the range before them, or follow a range of one number. That holds for
  `--indexes` and a product's ranges too. A space after the comma makes it a list. `1-2,500` is still a list, since nothing tells it from one. The servers' parser is unchanged, as the log replays through it.
- `{INDEX}` was left as it is. It is refused, and `--array` warns of other names as tables do.
- Java replaces bytes that are not UTF-8. Such an argument is refused, by the bytes in `/proc/self/cmdline`, so a real U+FFFD still passes. So is the value of `--env NAME`.

Tests: `SubmitTest` and `InvocationTest`. Cost: a script's own variable called `INDEX` cannot stand in bare braces.
