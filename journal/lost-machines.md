# Counting lost machines without a table of them

**The problem.** Each server counts its own workers every 2 s, and a loss was any fall in the sum that joins did not explain. A fall was
ignored when a server had just gone silent, since its workers were about to turn up elsewhere. So machines that died with their server were never
counted. With two servers of three down, a worker goes from server to server, and was counted as lost each time round. An autoscaler's retirements were losses too.

| Option | For | Against |
|---|---|---|
| Each census lists its machines, and every server keeps when it last saw each | Exact | Every server holds and walks a table of the whole fleet every 2 s, on the loop that serves calls. Names need not be unique, so workers would need IDs. Not built. |
| A server counts the streams that lapse or break | No delay | It cannot tell a dead worker from one that left for another server, and a dead server counts nothing. Not built. |
| **A shortfall counts once it has lasted** | A few numbers for each server | A loss shows late, and what a dying server had not yet reported is missed |

`Turnover` compares the machines present with all the joins and retirements that servers have reported. The least shortfall of the last 6 s is the number lost. After
a server has come or gone, or while entries are slow, it looks back over a whole lease, and without a majority it decides nothing. A surplus that lasts counts as joins, so an error does not add up.

**Measured** with 1,000 simulated machines on three servers, and ten joining each second to replace the lost:

| Fault | Lost | Counted |
|---|---|---|
| A zone vanishes | 250 | 250 |
| A zone vanishes, and a server is killed within a few seconds | 314 | 310 |

Joins were short by the same four. The likely cause is that they had joined the server that died, since its last census.

**A first form was wrong.** It took the first census as the whole fleet. A server that starts may hear only itself at first, and would then have counted every other server's
machines as joins. Now a server that is older than the listener brings its machines with it.

**Workers that move.** One that changes servers counts as neither lost nor retired, and one that comes back after it was counted as lost is a join.
