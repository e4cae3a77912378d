# BBR makes its own repairs on long and lossy paths

## The problem

Of 60 drawn networks (`simbench rough`), 10 were over 5% slower through the tunnel than with none, and BBR was inside each. The worst, one path of 76 ms that lost 9%, got 24% of the path where no tunnel got 79. With `lanes.windows: false` it got 96.

Repairs keep order, so TCP sees two to four round trips. BBR keeps two of its *least* round trips in flight, and ends its start after three rounds that gain under a quarter. From there it gains a quarter in eight rounds, which on such a path is a second.

## Options

The sender's daemon can ask the kernel whether a connection uses BBR, as it does for striping. The question was when to end such a connection's stream.
These are 42 fresh drawn networks with loss and over 40 ms, one run each, in the simulation. No tunnel gets a mean of 86.5% of clean paths.

| The stream ends | Mean, % | Over 5% below no tunnel | Over 20% below | The worst, as a share of no tunnel's |
|---|---|---|---|---|
| Never | 80.4 | 24 | 13 | 0.22 |
| Once the window has yielded, and lost four more runs | 82.8 | 22 | 9 | 0.61 |
| The same, two runs | 82.7 | 19 | 9 | 0.61 |
| At once, on any path of over 40 ms | 88.1 | 12 | 6 | 0.60 |
| At the first loss with no queue, if that is over 1% | 84.5 | 14 | 9 | 0.52 |
| **At the second** | 87.5 | 13 | 6 | 0.57 |
| At the third | 87.0 | 16 | 7 | 0.56 |

Ending it on every long path costs clean ones: `files` fell from 111% of its ideal to 95, and `wan80` from 108 to 101. The rule that was kept left those, `wan40`, `loss40` and `trunk40` within half a point.

**Wrong guess:** that the harm was the steady wait for repairs, so that a transfer could be watched for a second first. On the 16 networks that had shown the problem, that gave 78 to 81% against 80, and the worst stayed at 17. The harm is done in BBR's start.

Parity sent ahead would spare CUBIC the wait too. It was not built: at 9% of loss it takes a quarter of the path, which is what BBR gets with none.

## On real daemons

Eight BBR transfers on 8 × 50 Mbit/s at 80 ms with 5% of loss, in turn, on four cores of a busy VM. The limit is 348 Mbit/s.

| | Four runs |
|---|---|
| No tunnel | 185, 267, 186, 208 |
| With streams | 267, 327, 228, 231 |
| **Without** | 293, 337, 346, 317 |

## What is left

13 of those 42 are still over 5% below no tunnel. One run of each is chancy, as a start that ends early costs seconds with no tunnel too.

**The tunnel's headers take 4.2 of those 5 points,** so most such networks are within 1% of what a tunnel could carry. Three more rules were tried on `simbench rough --tcp bbr`: end all of a tunnel's BBR streams once one is held up, end one under 20 ms of jitter, and end one in a queue of under an eighth of the round trip (`experiments/windows/bbr-without-streams.patch`).

| Networks | | Mean, % of clean paths | Over 5% below no tunnel | Over 10% | Over 20% |
|---|---|---|---|---|---|
| 80 that the rules were drawn from | As it is | 95.8 | 21 | 9 | 3 |
| | The first rule | 96.6 | 18 | 6 | 1 |
| | All three | 96.8 | 21 | 3 | 1 |
| | `lanes.windows: false` | 96.4 | 18 | 5 | 2 |
| 120 fresh ones | As it is | 96.0 | 21 | 4 | 3 |
| | All three | 96.2 | 18 | 5 | 3 |

So they gained only where they were tuned, and were not kept. With no streams at all the count is much the same, so what is left is not repair's doing.
The two worst fresh networks lose 7 and 8%. In one, all seven transfers began on one path of four, and took 9 s to spread. In the other, lanes kept moving onto each other's paths. So the next step is the scheduler's evidence under heavy loss.

A connection that comes through a gateway or from a container is not seen, and keeps its stream. So does one in a crowd, or with `lanes.stripe`.
