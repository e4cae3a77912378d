# TCP with a source route or IPv6 extension headers was damaged or dropped

**Found by** the `packets` tester, a model. Script: `packets-tcp-with-extension-headers`. Promises C2 and N1.

**How it showed.** Of 4 MiB sent through a gateway, 0 bytes arrived with an IPv4 loose source route, 205,840 with a segment routing header,
and 139,000 with 256 bytes of destination options. With 8 bytes of options, 4 of 14 connections stalled. Nebula carried all of it.

**Causes.** Three, all in package `offload`.
- A segment's pseudo-header was summed from the IP header's addresses. With a source route or a home address the checksum covers another one.
  Single IPv6 packets were already excepted, but not super-packets or IPv4.
- Headers of over 256 bytes made a super-packet malformed. That limit is the receiver's, for joining, and has no bearing on cutting.
- Slices became super-packets with extension headers at the far end, which the gateway's kernel could not always cut again.

**Fix.** One test, `hasOptions`. Such a packet is cut by its sender, with each checksum built on the seed that the kernel left in the super-packet
and corrected for the length, as `tcp_gso_segment` and `__udp_gso_segment` do. It is never sent bare or in slices, and never joined. The wire format is the same, so only the sender needs this build.

Parsing the options for the final address was rejected: there are several routing types, and the kernel has already done it.
The seed is not used for plain packets, as a super-packet that does not ask for a checksum need not have one.

**A wrong guess.** The new test first failed toward Nebula with 16 packets of 50, which looked like a second bug. It was the pacer: the test had not let time pass.

**Cost.** Transfers with any IP option are summed and written a packet at a time.

**Test.** `TestPacketsWithOptionsCrossAsTheKernelWouldCutThem` in `internal/plane`.
