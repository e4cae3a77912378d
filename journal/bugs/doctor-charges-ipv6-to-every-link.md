# `doctor` charged IPv6's header to links that carry only IPv4

**Found by** the `ops3` tester, a model, by reading. Promise O32.

**How it showed.** With one peer on IPv6, every link in use was taken to have 20 bytes less room, so a `tun.mtu` that just fits an IPv4 link would be failed.

**Cause.** For the links that lanes take, `FindNICs` asked only whether any peer had an IPv6 address.

**Fix.** It asks whether a pair in use leaves from an IPv6 address of that link.

**Test.** `TestOnlyALinkThatCarriesIPv6IsChargedItsHeader`, in `internal/doctor`.
