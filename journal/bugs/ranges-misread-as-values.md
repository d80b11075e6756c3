# Ranges and `{INDEX}` were misread in silence

Found by a tester, a model, who tried odd options. `--product x=-2..2` and `x=1..10:2` made one job with that text. Through the Python client, `array="1-3,000"`
made four jobs and `{INDEX}` stayed as it was, since the checks of [command-14](command-14.md) were only in the command.

A product's value that looks like a range of another kind is refused, and so is a lone `1-100`. The other two checks now also run where a server takes a request, so they hold for every client.
The log replays without them. `1-1,100-200`, which a program may well write, is a list.

Tests: `SubmitTest`, and `SweepTest.whatWouldBeMisreadIsRefusedForEveryClient`. Cost: a value that really looks so, such as `4.1..4.2`, must come from a file.
