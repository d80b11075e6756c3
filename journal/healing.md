# Healing with no operator

## The problem

A server that died for good took two commands and a copied folder, and its partitions stayed on two copies for 95 to 114 s. It also stayed listed, so recovery from a power cut waited for it.
And all servers shared one secret and one authority, so a removed server's folder, started under another's name, was sent new jobs.

## A spare takes a place by an ordinary removal

One change of the directory lists the spare and marks the silent server as leaving. All the rest existed: a leaving server stays a voter until its successor is one, and is dropped when it holds nothing.
So the healer has no rule of its own about votes or disks, and two spares cannot take one place.

| Question | Chosen | Tried or weighed |
|---|---|---|
| Where is the size? | On the token | A setting of the cluster needs another call, a default for older clusters, and a rule for what `add` and `remove` do to it |
| How long a silence? | 15 s for a spare or a newly added server, and still 90 s otherwise | 20 s for all was built first. A reboot of a minute, in a cluster of five, then cost three snapshots where it had cost none (`RestartTest`) |
| What is silence? | Time in which no server reaches it, and the judge hears a majority | Plain silence was built first. After an outage of the whole network, a spare then took the place of whichever server reconnected last |
| A spare at a dead server's address? | It is that server on an empty disk | As a new server it would wait for the old one to leave, which may need that very spare |

**Retiring had to be reversible.** A final removal would turn a slow reboot into a job for an operator. So a retired server is off the list, and is listed again when it answers.
At first it got no pulses. Two old tests failed: a server that returned after all that it knew had gone could find nobody, and old disks that had revived a cluster were not found out.
A server whose place a spare has taken cannot return, or the token's size would mean nothing. It deletes its copy, which every leader has shown to be unneeded, and is the next spare.

Retiring can change the zones so that the directory would have three voters, not five. Such a server stays listed.

## Keys

| Design | Why not |
|---|---|
| A key of its own beside the certificate, and only listed keys may connect | A server with an old disk knows no newer member's key, so it could never catch up. A folder that is written again would need a majority, just when it may be needed for one. And older clusters have no place to keep such a key |
| The same, with each member vouching for the next | The chains grow without end |
| **The authority admits a key, and the directory bars it** | Chosen. Listings gather the keys that their servers show, so upgrades and renewals need no step |

A server that left before the upgrade has no key on record. Its certificate names it, so it is refused at another's address. A certificate of an outside authority names no server, and has no such check.

A spare needs a certificate that released workers accept, and their pin allows no intermediate authority. So somebody must have the authority's key.

| Who | Why not |
|---|---|
| Every server | Any old disk could then sign itself a new key |
| Nobody: the token brings certificates that were made beforehand | They cannot name the address, so `curl` and Prometheus refuse them, and they run out |
| **The cluster, encrypted with the token** | Chosen. Neither a folder nor a token that finds no vacancy gives it. The two together do |

A removed server's certificate still passes with clients, which cannot know of removals.

## One state for old disks

The twelve mechanisms are now the package `recovery`, behind one class. None was dropped, since each has a counterexample. 300 seeds of `StormTest` took exactly the same steps before and after the move.
The status had read nine fields of a report in as many ways. It now words one `RecoveryState`, and the healer takes nobody off the list unless all are sound.
One generation number in place of eras and the two skips of terms was not tried.

Retiring changes whom a poll waits for, and that clause had never been in the model. We added it, with a start in which the group has left two servers, whose disks may go at no cost. **The rule as it stood failed, with no retirement at all.**
One voter slept through the move. A present member came back on an old disk, took the right floor, and was cut off before it had caught up. A former member came back empty, saw two of the old three taking part, and voted.
`FormerVotersTest` shows the same on the real code. Answers now carry the floor, and a replica whose floor no log reaches does not count as taking part.

| Search, `moved=true spares=2 losses=3 restarts=2 reboots=2 entries=3 terms=8 strict=false` | Walks | Result |
|---|---|---|
| A poll needs only the members (`heirs=false`) | 29 | A committed entry is replaced |
| The rule as it stood (`heirFloor=false`) | 5,345 | The same |
| With the floor, and only non-members retired (`retire=1`) | 181,222 | Safe |
| The same, also checked for recovery | 51,628 | Safe, and recovers |
| The same with four changes of members | 89,663 | Safe |
| Any server may be retired (`retire=2`) | Played by hand; 26,496 walks missed it | A committed entry is replaced |

That the walks missed the last shows how little a clean search of this size proves.

## Figures

Three servers with TLS, three real workers, 24 long jobs, and a Python and a Java client that submit 13 short jobs a second. Ten times, the oldest server was frozen for good, and a spare was started at that moment.
The cores were shared, at a load of three to four times their number.

| Silence | Death to rebuilding | To three copies, and the dead one gone | Slowest submission | Jobs, all passed | Long jobs restarted |
|---|---|---|---|---|---|
| 20 s | 24.1 to 26.6 s | 29.9 to 32.7 s | 1.3 s | 4,474 | 0 |
| 20 s, a later build | 24.9 to 30.5 s | 30.1 to 38.1 s | 0.6 s | 4,636 | 0 |
| 15 s | 18.5 to 22.6 s | 23.7 to 29.6 s | 0.6 s | 3,841 | 0 |

The rest of the wait is the spare's own start, and 1.5 s in which it must be steady. That left no margin under 30 s, so the silence is now 15 s.
In the second run three short jobs had a first lease that ran out 30 s after its grant. No worker logged a lost lease, so we take them for grants that died with the frozen server. In the third, one had a second attempt, which we did not look into. The first run did not count these.

The audit's `die-in-turn` replaced four servers of four, and all 56 checks held. `scenarios/healing.toml` has run only at a fifth of its load, with four deaths: no lease was lost, and each spare served 23 to 26 s after the death.

## What it does not heal

If one server is dead and the others then reboot, they wait for `cluster trust` or `remove --lost`, as before. The simulation met that in 2 of its first 29 runs with this fault, so its operator now declares a server lost when the status says that it is awaited.
