# Acting on a huge sweep

Cancelling a tenth of 100 million jobs by a column held everyone's submissions up for seconds. Two thirds of that was a division and a look-up for each job.
And all partitions acted at the same moment, on threads that they share.

`bench/campaign/actions.sh` gives others' submit p99, in ms. The servers had 2 cores each. Each row adds to the one above.

| | Cancel a tenth that lies together | Every tenth job | Another such tenth | Hold another |
|---|---|---|---|---|
| Before | 1,433 | 2,423 | 3,757 | 3,581 |
| One mask for 65,536 jobs, and partitions 104 ms apart | 43 | 345 | 551 | 887 |
| Partitions 277 ms apart, two runs | 68; 38 | 196; 276 | 178; 184 | 302; 427 |

Masks were not timed alone. In profiles they cut picking from 836 samples to about 65. We guessed that a partition would then need 30 ms, so the first spacing
was too tight, and work still piled up. With scattered states a partition has a million runs, and each of about eight operations on sets walks them all.

On 32 idle cores, three runs of each in turn:

| | Together | Every tenth | Another | Hold | Release | Cancel the rest |
|---|---|---|---|---|---|---|
| 8f050573 | 413 to 591 | 380 to 597 | 400 to 1,663 | 683 to 2,060 | 807 to 1,457 | 456 to 566 |
| 1bbee789 | 12 to 14 | 43 to 60 | 82 to 125 | 159 to 185 | 156 to 197 | 121 to 208 |

The longest wait fell from 2,108 to 313 ms. The price is that the action takes 3.4 to 3.9 s, where it took 1.0 to 3.4, so the p99 is also over a longer time.
A sweep of 3 million waits 90 ms more. A column from a file of rows was not measured.

Not built: an order for each range of indexes. It would bound every stall, but a caller's death could leave an action half done, unless the home kept a cursor.
