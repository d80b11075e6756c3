# An Executor's calls lost the script's arguments, and tested the default build

Found by a model that tested the clients and connectors (connectors-2).

**How it showed.** `gate.py --firmware candidate` parsed its arguments at the top. A process pool answered for the candidate, and the Executor for the default.

**Cause.** The job emptied `sys.argv`, and then imported the script again.

**Fix.** The archive carries `sys.argv`. Variables have the same trap, but their values may be tokens. So the archive lists only the names that are set and that the code quotes, and a call that looks one up in vain raises an error. A refusal at submission would have hit scripts that read a token only in their main part.

**What failed.** Raising at the look-up broke `os.environ.setdefault`, and a variable that was set later went unnoticed, as a model that tested it found (tool-fixes-4). The names are now taken at each `submit`, with 16 bits of a checksum. A call fails only if neither its default nor what it sets has that checksum.

**Test.** `test_a_call_has_the_scripts_arguments_and_misses_no_variable_in_silence`.

**Cost.** The arguments are stored with the shipped code.
