# The checks of scripts missed some faulty forms, and refused some sound ones

answers-10, answers-11, and seams-2 to -4, found by two models that tested the stricter checks of scripts.

**How it showed.** These passed untested: `if sbatch next.sh`, `X=1 sbatch next.sh`, a script with carriage returns that only a row named, and `python -c 'f({day})'` with `2024-1-5`. These were refused: a quoted value after `trap`, `sbatch` in a usage text, `cp *.sh`, a faulty namesake in another folder, and a variable that a sourced helper sets.

**Cause.** Five checks each read shell code by patterns of their own.

**Fix.** They share one reader of words, quotes and commands, `squall.api.shell`.

- A placeholder is followed through each shell and interpreter that reads it. As a bare operand of another language, it takes only a name, a number or a list of those.
- A variable counts as set where every way there sets it, also through functions and sourced files.
- A name means the file at that very path before any namesake, and nothing in the arguments of `cp`, `tar` or `echo`. Names with a column are filled for each row.
- On the worker, stand-ins for `sbatch`, `salloc` and `scontrol` end a job that calls them where no text showed it.

**Tried on** 1,573 scripts of Debian and of this project. The reader and shfmt's parser list the same 33,530 commands but for two. With all of a script's variables set, the old check called about 1,400 of them dropped and the new one about 1,000. Each of ten that were looked up among the difference is set before it is read.

**What failed.** Searching every folder that `cd /tmp/$X` might mean for every word took minutes. Such folders are now searched only for what is named like a script.

A model that tested the new reader found where it was less careful than the patterns (shellfish-1, -6 and -7). It took a list for one value, followed a function before its variables were known, and let the first part of a pipe set a variable. It also lost a value that reached `eval` through a variable or a function. Each is mended, and has a row in those tests. The same change follows `pytest FOLDER`, `ifdef` and a look-up that spans lines.

**Tests.** `ShellCodeTest`, `InlineCodeTest`, `SbatchTest` (`aSoundScriptIsAccepted`, `aScriptThatOnlyARowNamesIsChecked`, `aScriptThatSubmitsAnotherInAConditionIsRefused`), and `test_a_call_of_slurm_that_no_text_shows_ends_its_job`.

**Cost.** A sweep with an input reads its rows once more. Any program that is not known to copy or show files is still taken to run a script that it is given.
