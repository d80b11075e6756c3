# Packages by subject

## The problem

`core.state` had 87 files, `worker` and `worker.process` 61 each, and `server.fleet` 30, so a folder said nothing of what was in it.
Earlier renames had stopped at the types, and the code read `JobTransitions ledger` and `HeldLease claim`.

## What was done

One program, on the compiler's own tree of the sources, moved the classes, added the imports, and renamed 391 variables by their types.
It made public exactly what another package now uses. No behaviour changed.

## What it costs

It made 1,153 classes and members public. Before, the compiler kept `core.command` and `core.query` from the state's inner methods and
fields. Now `PackagesTest` does a part of that: nothing outside the state may touch a field that can be written, or call a method of a
job or a batch that returns nothing. A method that both changes and returns something is no longer guarded. We chose that over an
annotation on each of some hundreds of members.

## What was left

- The analysis of users' scripts has a package, `api.scripts`, and not a module. Both the server and the command use it.
- `core.replay` has the classes that only old data needs. Small checks of an entry's format are still beside the rules that they change.
- The client still refuses to send `delete --older-than` and the like to servers before 0.5.0. Without that check, such a server would
  ignore the age and delete everything.
