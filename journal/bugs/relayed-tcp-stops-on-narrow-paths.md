# Open: a relayed pair's TCP stops while half the paths are very narrow

**Found by** `record-chaos --seed 314481`, at 147f225. Promises B4, D5.

**How it shows.** Four paths of eight carry only 576 bytes for 18 s. TCP between two relayed Laneway hosts behind NATs stalls for 27 s. It did so in all four runs, one of them with b7a7fb0.

**Cause**, not traced. The `record` tester, a model, saw the like once: the hop's search lowered its own size to fit the narrow path, so it stayed there, and frames cannot be sliced.

No fix was tried, and it has no test yet.

## Other leads from the same eight seeds

| Seed | What showed |
|---|---|
| 214451 | Up to 10 packets of a flow are lost as three paths become 100 ms longer, from 0.1.0 and between relayed hosts. b7a7fb0 lost more. One run of two also reordered toward a relayed Nebula, perhaps at its 0.1.0 relay |
| 1000586 | A 0.1.0 host was left with two tunnels to a Nebula, and TCP with Nebula stalled for 7 s and more |
| 515939, 746799, 852795 | Stalls behind NATs or with Nebula, while most paths were dead or flapping. They look like known issues |
| 938263, 987208 | Reordering that the checker puts down to Nebula's handshake queue |
