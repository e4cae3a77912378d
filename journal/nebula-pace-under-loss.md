# The pace toward Nebula on a lossy path

## The problem

Data for a Nebula is paced, and a test goes with it each millisecond ([the design](stock-watch.md)). Every lost test took 5% off the rate, which came back at 10% a second.
A path that loses 0.5% each way loses ten tests a second, so the rate sat at its floor of 60,000 datagrams a second. A Nebula with offloads sent eight times as much.

## The choice

Loss that a lower rate does not end is the path's. The pace learns the share of tests that are lost while it is at its floor, or under three quarters of its recent peak,
and twice that share then lowers nothing. After a fall the rise grows with the square of the time, so it regains one fall in half a second, as before, and a factor of eight in 1.7 s.

| On 3 cores of a busy machine | da8302b | Now | Nebula with offloads |
|---|---|---|---|
| Four BBR transfers to that Nebula, with 0.5% of GSO batches dropped: Gbit/s, one run | An eighth of Nebula's | 5.9 | 6.4 |
| `flood/1.9.5/8/bbr/0ms`, % resent | 1.8, 1.8, 1.1 | 1.5, 1.9, 2.5 | |
| The same, longest stall in ms | 33, 46, 23 | 27, 28, 27 | |
| `flood/1.9.5/1/cubic/0ms`, % resent | 0.54, 0.35, 0.09 | 0.34, 1.27, 0.74 | |
| The same, Gbit/s | 1.4, 0.8, 0.8 | 1.3, 1.3, 1.2 | |

A Nebula sender makes eight BBR transfers resend [about 20%](stock-pacing.md). In `TestPaceTellsThePathsLossFromThePeers` a peer is sent 89 to 96% of what it can read, at 0.1 to 2% loss.
The price is that its socket may drop up to about twice what the path does.

## What failed

- **Delay as the sign of overflow** was the first idea, since a full socket is a queue. But tests wait in our own pacer too, for up to 60 ms, and the socket holds 1 ms. Not built.
- **Learning only at the floor.** The rate left it after a few losses, with too low an estimate, and wandered between 38 and 100% of the peer's.
- **Learning every loss at a low rate** fed on itself with a real untuned Nebula, which loses at any rate when it loses its core: 3.5 and 5.0% resent, with stalls of 230 ms.
  Such a pause takes several tests in a row, and a path seldom does. A run now counts against the estimate.
- **Letting every run lower the rate** gave half the peer's rate at 2% loss, where two tests in a row are lost by chance 1.6 times a second.

## What is left

A path whose bursts of loss last over a millisecond looks like a paused reader, and still holds the rate down.
