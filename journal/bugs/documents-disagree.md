# The documents contradicted each other

**Found by** reading, when a model listed the promises. Each line was settled from the code. None needed a change to the program, so none has a test.

| They disagreed on | What is true | Where |
|---|---|---|
| The default of `lanes.count` | It follows demand. 8 is only for `lanes.open: always` | The example was wrong |
| 8 keys or 16 legs for a lane | 16, `maxLegs` | `SECURITY.md` dated from before DSCP classes |
| A wait of 4 s or 5 s for the receiver's sockets | Both. A sender asks for a wait for 4 s (`drained`), which bounds the promise, and a receiver waits for its backlog for up to 5 s (`maxLag`), which bounds the delay | Promise 2 says so |
| The default lane ports | Above the ephemeral range, `rangesAround` | "Any free ports" was wrong, twice |
| Whether a reload applies `stats` | All but the two keys for message counts | The page on monitoring |
| An upgrade with "no gap" | It pauses, and loses what is in flight on a lane of several DSCP classes, `endClasses` | The page on installing lists that |
| An unchanged Nebula config | Not one with a mistake that would admit more | The page on configuration |
| Whether every table has a bound | Tunnels have none | The page on scale |
| The limits of promise 4 with several links | Those of the page on links hold | Promise 4 lists them |
| ECN toward 0.1.0 | It is tried, since nothing looks at the peer's version | The changelog |
| Reordering at Nebula, and stalls on full queues | The page of promises is right | The changelog said more than it |
| The drill's stalls | 9 in one fleet, and 13 in the other | The README gave only the first |
