Open. A capped queue can wait minutes for its permits beside thousands of others. This is by reading, and was not run.

Permits move at once to jobs that are ahead, or if nothing claims them. They wait only behind jobs that fit no machine, in a queue
that has run nothing for a minute. Such queues are looked at in turn, with one loan every 100 ms among them all, so that thousands
with no machines do not flood the logs. If thousands each have fewer permits than partitions with waiting jobs, a turn takes
minutes. Cancelling the jobs that fit no machine, or a larger cap, ends the wait.
