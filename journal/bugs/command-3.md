# `--skip-lines` dropped a value from every `--product` file

Found by the models that searched 0.2.0 for bugs.

One file had a header, the refusal advised `--skip-lines 1`, and the first firmware of the other file was never tested.

With several files, a skipped line must now be empty, a comment or the axis's name. Any other is refused, and the advice is to make the header a comment. Files that all have headers still work.

Test: `ProductFileTest.theLinesSkippedForOneFileDropNoValueOfAnother`. Cost: with several files, a title needs `# ` before it.
