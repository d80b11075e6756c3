# A call ran other code than its script would have

callers-8, -18 and -19, found by a model that tested the clients and connectors.

| How it showed | Cause | Fix | Test in `test_executor.py` |
|---|---|---|---|
| `unittest.main()` in a call ran no test, and passed | The runner stayed `__main__` | The script takes that name once it is imported | `test_a_call_finds_its_scripts_tests_in_main` |
| The same from a helper module (answers-4, from a model that tested this fix) | The script was never imported | A stand-in imports it when asked | `test_so_does_a_call_that_lies_in_another_module` |
| A module that a checkout changed before `Executor()` ran as the new code | Files were read when first packed | They are read at `import squall`, and later ones as they are imported | `test_a_module_is_shipped_as_imported…` |
| Under `python -m tools.run` with no `__init__.py`, each call failed | The script was packed under another name than jobs import | One name for both | `test_a_script_may_be_a_module…` |

Comparing a file's time with the import's was rejected, as a network share has its own clock. A module that changes between its own import and a later `import squall` is still read as changed: Python keeps no source to compare with.

**Cost.** After `import squall`, each import looks for its file twice.
