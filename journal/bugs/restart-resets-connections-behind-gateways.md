# A client's restart reset its connections behind two gateways

**Found by** a tester, a model. Script: `t-clients-restart-resets-connections-behind-gateways`. 0.2.0 has it too, and Nebula does not.

**How it showed.** A client of two sound, masquerading gateways restarted. At a round trip of 40 ms, 13 of its 20 TCP connections were reset.

**Cause.** The first packet made a tunnel to its own gateway. The other gateway's connections then found that one as a stand-in, and took it at once. Only the firewall's entry marked a connection as made, and the restart had lost those.

**Fix** (`gatewayOf`, in `plane/gateways.go`). A segment other than a SYN, with no entry at any gateway, belongs to a connection that was made. It waits 1.2 s for its own gateway, as others do.

**Limit.** A connection that had been made through a stand-in goes to its own gateway after a restart, if that is back. Nothing is left that could tell. An upgrade keeps the entries.

**Test.** `TestConnectionFromBeforeARestartWaitsForItsOwnGateway`.
