# Splitting `mesh`, with the same bytes on the wire

**The problem.** Nine machines shared one `tunnel` struct, wrote each other's fields, and reached each other by chains such as `d.dialer.lifecycle.lanes`.
A review by a model logged 22 combinations of a relay entry's flags and timers in the simulation, and none had a name. Lanes through relays and a sharded control plane were to be built on that.
[The last attempt at order](one-manager.md) merged policies and changed behaviour, and grew. This one only separates.

| Without tests and `admit` | Before (d7a412f) | After (42f5df2) |
|---|---|---|
| Packages, files | 1, 36 | 5, 64 |
| Lines | 6,348 | 7,490: `mesh` 3,096, `dial` 1,411, `relay` 1,224, `nebula` 981, `hostmap` 778 |
| Of those, not blank, comment or import | 4,683 | 5,124 |
| Longest file | 582 | 439 |
| Calls of `Laneway()` | 75 in 24 files | 14 in 7 |
| Chains through another machine | 58 | 0 |
| Callback fields | 36 | 14 |
| `Armed()` | 8 | 3, none in `relay` or `dial`. Each keeps a timer from being set twice |
| Mentions of `AsNebula` | 21 | 19 |
| Methods by which a machine changes a path | 5 | `Move` |

## The check

`scripts/same-traffic` compares digests of every simulated datagram's time, addresses and bytes, in 2,206 scenarios. Half have version 1 certificates, which take the branches for old Nebulas.
Each of the six commits that change code gave its parent's digests, and so did the renames. They were measured before a last rebase over changes outside `mesh`.
A run costs 9 CPU-minutes, so the script now keeps the result for each tree.

The digests do not see threads, real links or a real Nebula. Of the 116 end-to-end tests of relays, renewals and Nebulas, 115 passed, on a busy machine.
The other lost 50 datagrams as `late`, which is `plane`'s verdict. It then passed 20 runs of 20 both before the split and after, so [its cause is not known](bugs/closed-tunnel-takes-the-top-rank.md#what-is-left).

**The check found one bug, which was older.** After four commits one digest in 2,206 differed, and after six it was right again. One binary then gave both values, in 2 and 10 runs of 12.
`SealedCloses.Encode` wrote in a map's order, and the daemon after a crash sends the closes as they come. Users lost nothing, but a simulated crash did not replay from its seed.
It sorts them now, and `TestSealedClosesAlwaysEncodeAlike` failed before. When a digest differs, run that scenario a dozen times before reading the diff.

## Choices

Only the chosen options were built. The others were judged by reading the code.

**Where a machine keeps its state for a tunnel.**

| Option | Outcome |
|---|---|
| Fields of `Tunnel`, as before | `hostmap` would import its users |
| A map by tunnel in each machine, as planned | State is read after a tunnel has ended: by its last status, by closes that are still due, and by the migration from an ended primary. Each of 16 maps would need its own moment of deletion, and one late write would leak |
| Attached to the tunnel, and found by its type: `hostmap.StateOf[T]` | Chosen. It lasts exactly as long as the field did, and a private type is a private key. It costs a search of about ten entries, and an `any` in one file. It would move with a peer to another shard |

The handover's audit does not look through interfaces, so it now takes each instantiation of `StateOf` as a root.

**How the packages call each other.**

| Option | Outcome |
|---|---|
| Return lists of actions, as `path` does | Sends and random draws would change order, and the digests could check nothing |
| Callback fields, as before | They cannot be followed from the call |
| One interface for each package, all implemented by `switchboard` | Chosen. Its 26 one-line methods are the whole coupling |

The interfaces are less small than planned: 13 methods for `dial`, 12 for `relay` and 6 for `nebula`. That was the coupling all along.

**An entry's states** are a table of transitions, and not a `setState`. Most events happen in most states and change only one or two, so each call would have needed its own condition.
A test fails if no transcript shows some transition. A dial's state is assigned, as it has few writers and each knows where it is.

## Wrong guesses

- **Six states for an entry.** There are seven. A relay's response does not end the hold if a repeated request may have paused it again. That is `Reopened`.
- **Five for a dial.** There are six. A second armed timer hid `AwaitingBacklog`.
- **Eight quirks.** There are 21. Giving two behaviours one name would have been `Laneway()` again. `SinglePath` is still broad.
- **Most checks of `AsNebula` would go.** Those that guard a workaround became part of `Quirks`. The rest make the simulation's Nebula act as one: no mark, no offer, no "later".
  That host has always applied some workarounds to its peers and left out others. Making that uniform would change what the simulation sends, so five quirks and one of the old ones depend on it.
- **5 to 10% more lines.** Code grew by 9%, but the files by 18%, with their imports and comments.
- **Move first, then name the states.** `Tunnel.SetPath` and its round trip both reached into the monitor, so `hostmap` could not leave before there was a `PathController`. The order was reversed, and the move was then mechanical.
- **`misspell` holds any word that it is given.** It passed "doubt", as its own rule for "doub" matched first. Only a planted word showed that.

## What is left

- The machines that stay in `mesh` keep to their own state by convention only. `liveness` still takes `ConfirmedAt == now` as a signal, which `Successor.Resume` fakes.
- A monitor's own moves do not pass through `Move`, which would tell it that it had been overruled. The linter keeps `SetPath` and `FailOver` inside `hostmap` and `nebula`.
- Sharding by peer must deal with what spans peers: a relay entry and its other half, a relayed tunnel and its relay tunnel, `Table.PrimariesAt`, the lighthouses' tunnels, the probe budget, and the counts of silent dials and Nebulas.
- A timer's `Armed()` came back as a state of `dial`, with the wait for a busy peer, and is now `Booked`. No linter guards against that.
  Only one digest changed with that commit, and it differs from run to run: `TestUpgradesAtRandomInAMixedFleet` with `-sim.v1`. Why is not traced.
