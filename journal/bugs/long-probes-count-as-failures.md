# Probes that were too long for the link counted as `send_failed`

**Found by** the `vnarrow` tester, a model, in runs of `vnarrow-refit-loses-relayed-packets`. Promise O27.

**How it showed.** On a sound network, a relayed host with `tun.mtu: 1440` counted 338 `send_failed` in 20 s, and its relay 89. `LanewayOverloaded` sums that reason.

**Cause.** Probes leave with Don't Fragment, so the kernel refuses one that is longer than the link. That is the answer to the probe, but every refusal was counted.
[The checks of a hop's width](relay-stays-on-a-narrow-path.md) send many such probes.

**Fix.** A lane control message that fails with `EMSGSIZE` is not counted. Data that is too long still is, and so is a probe that fails for another reason. The script now counts none.

**Test.** `TestProbeThatIsTooLongForTheLinkIsNoFailure`, in `internal/pump`.
