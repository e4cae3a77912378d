# A Nebula exited as it started, and the lab took it for ready

**Found by** a full run of CI, in which `TestRelayedNebulaOutlivesTheRenewalsOfAHostWithTwoAddresses` failed. The fault is the lab's, and any test with a Nebula that has an IPv6 address could meet it.

**How it showed.** A ping could not bind the address of one Nebula 1.10.3 of four. Its log ended in "failed to set default route MTU", and two others had retried that step.

**Cause.** By reading, Nebula's IPv6 route names a source that is still tentative. The kernel clears that from a queue of work, under a lock that all namespaces share. Nebula exits after 200 ms, and 1.11.1 has the same code.
The lab had seen the IPv4 route, which comes first, and gone on. Laneway adds its addresses with `IFA_F_NODAD`, so they are never tentative.

**Fix.** A Nebula with an IPv6 address is ready only once it has set that route. If it exits with that message, the lab starts it again, as systemd would. Any other exit is still an error.

**Not enough.** `accept_dad=0`, which the lab had set all along.

**Test.** `TestNebulaThatGivesUpOnItsIPv6AddressIsStartedAgain`, in `internal/lab`. A script stands in for the failed start: the kernel's delay was not provoked.
