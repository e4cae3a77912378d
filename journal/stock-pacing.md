# Pacing toward stock peers

This design has been replaced: see [one path model for Nebula peers](stock-watch.md).

## The problem

An untuned Nebula has one reader and a 208 KiB socket buffer, which holds about 92 full datagrams: two of our super-packets, or
a millisecond of its reading. It reports no loss, and we may not send it anything new. The aim was no worse loss or stalls than
from a stock sender, with a tuned peer as fast as before.

`lanelab bench 'flood/*/*/*/*'` measures it. Loss is the share of segments that TCP resent, so what the sending daemon drops counts
too. The stall is the longest silence of any one transfer. The stock sender is an untuned 1.11.1.

The first surprise was the baseline: **a stock sender floods a stock receiver too**, losing up to 22% under BBR and stalling for 1.5 s.
Unpaced Laneway was clearly worse only with one transfer on a short path (five to seven times the loss under CUBIC), and with 8 BBR
transfers to 1.9.5 (twice the stall).

## What was built

Each stock peer has a token bucket behind the cipher (`internal/plane/pace.go`). Datagrams leave in bursts of 12, or of 200 µs at high
rates, and two bursts may go together. What must wait is copied, for at most 60 ms, and sent from the plane's timer, a timerfd. No
thread waits, so other peers on the same TUN queue are not held up. The queue belongs to the peer and not to the tunnel, or a rekey
would overtake it.

The rate starts at 60,000 full datagrams a second. Every 10 ms it rises if datagrams waited for most of that time: by 5% until the first
loss, then by 1%. It falls by ten times the share that the inner TCP resent, at most by 15%, and never below 40,000. Resends of what
the pacer itself dropped are not held against the peer.

## Results

Each cell is Gbit/s, % resent, and stall in ms. They are medians of 3 trials of 2 s (2 in a few of 1.6.1's cells), with four labs side
by side on an otherwise idle 32-vCPU VM. Single stalls vary by a factor of two.

| Receiver | Transfers | Round trip | Stock sender | Unpaced | Paced |
|---|---|---|---|---|---|
| 1.6.1 | 1 BBR | short | 0.53, 10.8%, 11 | 0.95, 15.4%, 11 | 0.77, 0.34%, 7 |
| 1.6.1 | 1 BBR | 20 ms | 0.46, 10.4%, 81 | 0.70, 8.14%, 61 | 0.50, 1%, 83 |
| 1.6.1 | 1 CUBIC | short | 0.61, 0.2%, 4 | 1.03, 1.45%, 4 | 0.89, 0.23%, 3 |
| 1.6.1 | 1 CUBIC | 20 ms | 0.16, 3.03%, 50 | 0.09, 0.35%, 42 | 0.22, 0.24%, 42 |
| 1.6.1 | 8 BBR | short | 0.51, 22%, 1522 | 0.85, 23%, 1456 | 0.67, 0.48%, 26 |
| 1.6.1 | 8 BBR | 20 ms | 0.45, 16.35%, 178 | 0.65, 15.7%, 116 | 0.45, 4.3%, 208 |
| 1.6.1 | 8 CUBIC | short | 0.61, 3%, 219 | 0.97, 2.7%, 230 | 0.76, 0.37%, 35 |
| 1.6.1 | 8 CUBIC | 20 ms | 0.24, 2.68%, 60 | 0.24, 1.73%, 60 | 0.54, 0.42%, 66 |
| 1.9.5 | 1 BBR | short | 0.51, 14.6%, 17 | 0.85, 16%, 10 | 0.81, 0.55%, 5 |
| 1.9.5 | 1 BBR | 20 ms | 0.50, 12.1%, 74 | 0.72, 11%, 75 | 0.56, 0.75%, 85 |
| 1.9.5 | 1 CUBIC | short | 0.64, 0.23%, 4 | 1.05, 1.14%, 4 | 0.81, 0.23%, 5 |
| 1.9.5 | 1 CUBIC | 20 ms | 0.16, 0.39%, 43 | 0.10, 0.43%, 42 | 0.25, 0.22%, 42 |
| 1.9.5 | 8 BBR | short | 0.50, 19.5%, 679 | 0.93, 23.6%, 1463 | 0.70, 0.41%, 23 |
| 1.9.5 | 8 BBR | 20 ms | 0.53, 22.5%, 205 | 0.75, 13.9%, 130 | 0.49, 1.48%, 84 |
| 1.9.5 | 8 CUBIC | short | 0.60, 3.1%, 642 | 0.95, 2.79%, 225 | 0.65, 0.45%, 20 |
| 1.9.5 | 8 CUBIC | 20 ms | 0.25, 2.03%, 111 | 0.23, 1.75%, 92 | 0.40, 0.9%, 71 |
| 1.11.1 | 1 BBR | short | 0.52, 12.6%, 24 | 0.87, 17.5%, 12 | 0.56, 0.76%, 6 |
| 1.11.1 | 1 BBR | 20 ms | 0.39, 6.87%, 51 | 0.60, 6.43%, 49 | 0.45, 1.02%, 85 |
| 1.11.1 | 1 CUBIC | short | 0.59, 0.19%, 5 | 0.98, 1.21%, 4 | 0.74, 0.24%, 4 |
| 1.11.1 | 1 CUBIC | 20 ms | 0.15, 0.8%, 43 | 0.11, 1.05%, 43 | 0.23, 0.18%, 42 |
| 1.11.1 | 8 BBR | short | 0.50, 21.1%, 1465 | 0.86, 23.5%, 1457 | 0.63, 0.67%, 26 |
| 1.11.1 | 8 BBR | 20 ms | 0.45, 16.8%, 96 | 0.63, 14.4%, 131 | 0.44, 4.34%, 157 |
| 1.11.1 | 8 CUBIC | short | 0.61, 3.04%, 237 | 1.05, 2.9%, 227 | 0.69, 0.65%, 14 |
| 1.11.1 | 8 CUBIC | 20 ms | 0.23, 2.16%, 106 | 0.23, 2.27%, 69 | 0.39, 1.02%, 64 |

Loss is below stock's in 21 cells. With one CUBIC transfer on a short path it is 0.23–0.24% against 0.19–0.23%. The stalls of a second
and more are gone. **BBR at 20 ms misses the aim:** its stall is longer than stock's in five cells of six, by 2 to 61 ms. The likely
cause is that a resent segment waits in our queue. Pacing also costs goodput on a short path: up to about a third of the unpaced rate.

A tuned peer (`stock-peer`) is limited by its one reader. Over six trials each on a busy machine, with a floor of 25,000, the paced
daemon gave 1.16–1.52 Gbit/s (median 1.29) and Nebula's multiport branch 1.13–1.37 (1.27). On the idle machine, paced gave 1.16–1.27 and
unpaced 1.21–1.35, so pacing may cost it 6%. It does cost CPU: 0.42 Gbit per CPU-second against 0.48. With the machine
badly overloaded (a load average over 300), two trials gave 0.95–0.99 Gbit/s against the branch's 1.09–1.11.

## Options tried

| Option | Result | Verdict |
|---|---|---|
| A fixed 80,000 datagrams a second | Low loss while the receiver keeps up, but the tuned peer fell from 1.6 to 0.90 Gbit/s | No one rate suits both |
| Adapting briskly: from 80,000, up 10% then 2%, bursts of 16, a queue of 2,048 | BBR at 20 ms lost 10–11% to 1.6.1. With a queue of 5,120 it lost 1.5–1.8%, so most drops were our own. Gentler steps made that 0.3–0.8% | Gentle, with a long queue |
| A queue of 10 ms, much like Nebula's TUN queue | One BBR transfer at 20 ms stalled only 42–59 ms, but lost 5–8%, and eight lost 11–24%. Eight CUBIC transfers stalled over 200 ms in two cells of three | Trades a small stall for a timeout |
| Falling by at most 4% | The tuned peer kept 1.18–1.35 Gbit/s, but one CUBIC transfer lost 0.48–0.63%, over twice stock's | Misses on loss |
| A floor of 25,000 | On an overloaded machine the receiver loses packets at any rate, so the rate sank to the floor: 0.26 Gbit/s against stock's 0.43 | Floor of 40,000 |

Two ideas were not built. Clocking on inner ACKs needs state for each flow in both directions, and still needs a rate on a long path.
Nebula's test messages pass through the same socket and would work as acknowledgements for any inner protocol, but delay on the way
back would be mistaken for the receiver's.

## Limits

- Only TCP gives evidence. Other traffic has its bursts spread out, but the rate rises to meet it, within some tenths of a second.
- Loss on the path looks like the receiver's. Steady loss well above 0.1% should hold the tunnel at the floor, about 0.45 Gbit/s. This was not measured.
- A relay cannot see inside what it forwards, so it too only spreads bursts.
- One timer goroutine sends for all waiting peers. Many stock peers at full rate were not measured.
