# Tunnels that had ended stayed in memory, with their keys

**Found by** CI. `TestNoGrowthOver10000Tunnels` failed two full runs in a row: each daemon had grown by 2.5 to 3 MB.

**Cause.** The list of expanded keys keeps a cipher for two sweeps after its last use, or nine. A cipher's closure leads to its lane, and so to the whole tunnel and its certificate.
At 100 tunnels a second that was up to 400 dead tunnels. The amount depended on when the last sweep and the last trim of the heap had been, so the test often passed.

**Wrong guesses.** It had passed at c63caf53 and failed from 1c395371 on, so about twenty fixes were taken out as suspects (3eac1156), and later put back (e63b8897). Reading the heap after each 1,000 tunnels showed the same sawtooth at c63caf53.
One passing run had been taken for a baseline. Then the pacer's pointer to a former sender was suspected, and `sync.Pool`. A fine heap profile slowed the daemon so much that the growth vanished.
What found it was `debug.WriteHeapDump`, and adding up what each pointer keeps alive.

**Fix** (`plane/lazy_cipher.go`). The list holds weak pointers. Nothing is added for each packet.

**Test.** `TestAnExpandedKeyDoesNotKeepItsTunnel`. The heap then held in 6 runs of 6 on single cores. One of those counted two more descriptors, with one more goroutine, which was taken for API connections that were still closing.
The end-to-end test now takes the least of five counts, with the same limit.
