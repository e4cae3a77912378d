# The device's default qdisc reordered flows, and took 27 MB

**Found by** a tester that is a model: `strain-device-qdisc-sorts-by-dscp` and `strain-start-builds-256-qdiscs`.

**How it showed.** A UDP flow that marks every other datagram AF41 had 610 to 906 of 330,000 out of order, with no fault. Each daemon held 27 MB of the kernel's memory, and crowds of them started slowly.

**Cause.** [An earlier fix](shaper-cannot-be-added.md) left the kernel's default on the device: `mq` over 256 `pfifo_fast`. That queues while another CPU has the queue, and drains by band.

**Fix.** The device has `noqueue` again. That earlier file says that no way is known to get one with no handle, which `tc qdisc add ... handle 1:` needs. There is one.
`pfifo_fast_init` refuses a length of 0, and since Linux 5.8 `attach_default_qdiscs` then takes `noqueue` as the default. So the link comes up with `txqueuelen` 0, and gets its length afterwards.
Any other default, such as `fq_codel`, is replaced, because it hashes a flow's fragments apart from its whole datagrams. So is the default that returns when an operator deletes a shaper.

**What failed.** At first that default was simply replaced. A second tester, a model, found that a script's next `tc qdisc add` then fails (`v3-shaper-cannot-be-added-twice`). The repair now has the kernel choose again, with no length.

**Rejected.** Replacing only the children of the default `mq`: the kernel cannot name a parent that has no handle.
Removing the qdisc from a device that is inherited at an upgrade: the kernel drops all that is sent while it changes a qdisc.

**Cost.** The kernel logs one line, "default qdisc (pfifo_fast) fail, fallback to noqueue". Where the default is not `pfifo_fast`, or the device was up before, a script must say `tc qdisc replace`.
A device that 0.2.0 made keeps its qdisc until the daemon is restarted.

**Tests.** `TestNoDefaultQdiscSortsTheDevicesPackets` and `TestTheDefaultQdiscThatFollowsAShaperIsRemoved`. `TestAStartScriptCanAddAShaper` passes unchanged. The script now has 0 of 333,200 out of order.

## A shaper copied the length of 0

**Found by** a tester that is a model: `reports-shaper-gets-no-queue`. HTB sizes a class's queue by `txqueuelen` as the class is made. The repair left that at 0 for 7 to 24 ms, so 1 to 6 shapers of 30 that were made about 0.2 s after a deletion passed nothing, for good.
A start had the same gap between coming up and getting its length, which is just when a hook adds a shaper.

**Fix.** A link that is up is never seen with no length. At a start, one request both brings it up and gives the length: `do_setlink` applies the flags first, and holds its lock throughout. After a deletion, `noqueue` is simply added.
That is an addition, where it was a replacement, which could also have removed a shaper that came just before it.

**Cost.** That `noqueue` has a handle, so a bare `tc qdisc add ... handle 1:` fails, with an error, once a shaper has been deleted. `replace` works, as the manual says, and so does the usual `del` and then `add`.

| Not chosen | Why |
|---|---|
| Send the repair's requests in one write | The kernel gives up its lock between them, to whoever waits |
| Leave the default that follows a shaper | It reorders |

**Wrong guess:** that link events would show the gap closed. The kernel announces the flags from inside the request, with the old length. `TestALinkThatIsUpAlwaysHasAQueueLength` asks instead, as `tc` would.
