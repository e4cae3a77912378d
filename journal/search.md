# Placing flows and finding paths

## The problem

Flows collide on lanes and lanes collide on paths. In the first run beside the rival it filled 4 of 8 paths, 50% of capacity. Nothing tells a host which path a
port pair takes.

## Placement

The sending threads place their own flows, because a trip through the control goroutine would come several round trips of slow start too late. A transfer counts
as one, or as a fraction if it is under a quarter of the fastest. Counting bytes was rejected: on full paths every lane carries the same bytes, whether
it has one flow or three. On a lane that is queueing or losing every flow counts whole, or a slow lane would look empty and draw more.

Acknowledgements are a class of their own. They are light in bytes, but eight streams of them on the base would put all of the sender's TCP work on one core.

## Search

| Signal | Finds | Blind to |
|---|---|---|
| One-way delays that agree, wave for wave | Two of our lanes in one queue, for certain | Policers; other hosts' traffic |
| A pair with no queue | A free path | A path that a flow does not quite fill |
| Move, and compare the rate | Anything | Nothing, but it takes 60 ms a try, and the last free path of 8 is one try in 8 |

All three are used, in that order. Delays are one-way and stamped by the receiver's kernel, so the return path and a busy daemon add no noise, and only
differences are used, so the clocks need not agree. A trial alone was not built: at about 20 tries it could not meet 300 ms.

It worked in the first run: 10.5, 18.1 and 18.9 Gbit/s in the first three tenths of a second, and 19.0 after. BBR reached 97% of capacity over 3 s, and 50 ms queues 101%.
With policers CUBIC reached 60–63%, where bare CUBIC gets about 15%. The limit there is TCP, which loses whole windows.

## What went wrong

- **It never came to rest on slow paths.** At 100 Mbit/s one burst lasts 5 ms, as long as a whole survey, so a busy path looked free: 16 moves in 2 s. Waves are now spaced by
  the lanes' own rate, parting has a budget, and moves for delay back off.
- **Each lane ran its own trials**, 4 to 6 moves a second with nothing to gain. One failed trial now speaks for all of a link's fast lanes.
- **Trials landed on our own paths**, when a flow had just backed off and its queue was empty. A lane that is doing well now tries only while all our loaded lanes are full.
- **Loaded lanes moved for delay**, onto a quick path that another lane already filled, and lost 10–17% at its cap.
- **A trial left a path that had just died**, because a dead lane looks like a slow one. It was a move by choice, so the receiver waited out the limit for markers
  that never came, twice over in the worst case. The worst TCP stall of 100 trials was 1,191 ms. With no move by choice off a silent pair, and the wait cut from 512 to 256 ms, it was 488.
- **Lanes opened too late.** Eight slow starts overran the base's path before any one flow counted as heavy. Four flows within 10 ms now open them.

## What is not solved

**Long paths and cold starts are limited by TCP's memory.** With paths 0 to 40 ms apart the lanes find all eight, yet two seeds gave 27% and 85% over 5 s. In the
bad one, flows sat on paths of their own at 0.2 to 0.4 Gbit/s with no loss. Our reading is that CUBIC had left slow start early, on seeing its round trip jump, and then
grows by about a segment a round trip. BBR remembers its shortest round trip for 10 s, so it should fare no better. The cure would be to give a connection its final
path before its SYN. That conflicts with keeping light flows on the quickest path, as nothing tells the two apart at birth.

Lanes that are classed by path *before* they are loaded would avoid the early collisions. That needs a burst to make a queue on purpose, which a token bucket hides.
