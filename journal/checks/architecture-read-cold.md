# Where a class, a carrier and a device belong

The reader is a model that wrote none of the code. It answered from `docs/architecture.md` alone, at d5d5e2a5, and then looked at the code. It built none of the three.

| To add | Its answer | Against the code |
|---|---|---|
| A fifth class | `qos` for the name and weight, `firewall/classes.go`, the four places that apply weights, and `config/settings.go`. It guessed at `wire` and `metrics`, and could name no type | The package is right, but the list is too long: `config` and `status` go by `qos.Named`. It missed that a class's number is its order, and that `lease` sends it too |
| A carrier | A package like `tcp` with a `pump.Carrier`, picked by `daemon`, with a fallback in `mesh/dial` and `mesh/roaming.go`. It could not say how a path names its carrier | Right, but incomplete. It missed `underlay.Carrier`, which `handover` saves, and that carriers wrap each other. `Path.OverTCP` would be true of a third carrier |
| A device | A package like `netstack` with a `pump.Device`, picked by `daemon`, and a key in `config/settings.go` | Right |

The page now has a row for each. It also lacked `recent`, `webproxy`, most of `fleet`, the first window and one quirk, and gave 22 kB for trains that reach 62.
Its files, packages and quirks were compared with the code, and most of its figures with the constants. The diagrams of states were checked only for their names.

`plane` had 9,641 lines outside its tests, where the aim is 9,500. `Tunnel` had 68 methods.
