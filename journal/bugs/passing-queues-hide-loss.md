# The verdict called lossy, nearly idle paths full

**Found by** an earlier check, `check-verdict-loss`, in 1 answer of 8. On a busy machine it was 3 of 14.

**How it showed.** A loss of 0.3% held 8 CUBIC transfers at 40 ms to a twentieth of their paths, and `status PEER` said `paths_full`, with nothing wrong.

**Cause.** A lane counts as full for 2 s after one sight of a queue, and when most lanes are full their loss is put down to that. Bursts and late cores give
most lanes such a sight now and then.

**What tells them apart.** The share of time that a lane's queue stands, as a mean over the busy lanes. Seven readings of each, with 8 CUBIC transfers on 8 paths, on a busy machine:

| Paths | Mean share |
|---|---|
| 100 Mbit/s, 40 ms, 0.3% loss | 8 to 18% |
| 20 Mbit/s, 40 ms, a buffer of 20 ms | 31 to 38% |
| 20 Mbit/s, 40 ms, a buffer of 5 ms | 2 to 14% |
| 20 Mbit/s, no delay, a buffer of 20 ms | 75 to 99% |

**Fix.** Below a quarter, several queues count as no bottleneck. If loss then accounts for the rate, the verdict is `path_loss`, and says that it is not known whether
the path is faulty or full. That is the truth, since the first and third rows overlap. The third was `path_loss` before, in 6 answers of 7, and its advice names small buffers.
No message changes its form, and the scheduler does not use the count.

**Not done.** A limit on each lane's own share would have called the second row lossy in 1 reading of 7. To change when a lane is "full" would have blamed a path for each slow start.

**Tests.** `TestOnlyLastingQueuesAreBottlenecks` and `TestPassingQueuesDoNotHideLoss`. The script named loss in 24 answers of 24, and its control in none of 8.
