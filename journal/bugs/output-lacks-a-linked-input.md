# A job's outputs lacked an entry that was a link to one of its inputs

Found by a model that tested the connectors' fixes.

**How it showed.** `ln -s ../fw.bin out/` with `--output out` passed, and `out/fw.bin` was not stored. For a link into a confined job's input folder there was not even a note. A moved input was stored empty.

**Cause.** A link to an input counted as one out of the folder. And the worker followed paths in its own view, where a mounted input is an empty file or folder.

**Fix.** `JobPaths` follows a path as the job does. It knows each mount by what it is mounted on, so also after a move. A glob still matches no input by the input's own path, and an input is still no report.

**What failed.** Java keeps the spare slashes of a link's text, so `..//x` looped at first.

**Test.** `InputsTest.anInputThatIsLinkedOrMovedIntoTheOutputsIsStoredAsTheJobSeesIt`, confined and not.

**Cost.** Such an input is uploaded again with each job that links it, and counts towards the limits of its outputs.
