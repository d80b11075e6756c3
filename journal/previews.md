# An action is held to the jobs that its preview counted

## The problem

The dashboard asks "Cancel 550 jobs?", and time passes before the answer. It pinned a selection by listing its jobs and naming them in the request, and only where it thought that the selection could change.
That failed in five ways. A cancel of a queue took 1,050 jobs. A rerun of one waived job took 26. A waiver was refused for as long as failures kept coming. Over 20,000 jobs could not be named.
And a hold reported the lesser of what it had shown and what it had changed.

## Options

| Option | Why not |
|---|---|
| Send the positions in each partition's log at which it was counted | That pins which jobs existed and which had ended. But nothing records when a job became queued, held or waived, and those are the selections that people act on |
| Send the count, and refuse if it differs | A busy sweep could never be acted on, and an equal count may be of other jobs |
| Keep the list on the server, under an ID | It would need replicating and expiring, and a read would have to write |
| **Give the caller the list, as ranges of indexes, and take it back with the action** | Chosen |

`Preview` walks the selection as a count does, and lists only the jobs that the verb would change. So its number is the most that the action can change, and the action's own reply is what it did change.
The selector still applies when the action comes, so a list can only narrow it. The list is plain ranges and not a bitmap, since a replica reads it and any list of numbers is sound.

A run of indexes takes about two bytes, and a submission about 15. The limit is 4 MiB or 200,000 submissions, and past it the page says to use the command.

The hold of a whole queue is meant for later jobs too, so it has no preview, and its question names the queue instead of a number.
