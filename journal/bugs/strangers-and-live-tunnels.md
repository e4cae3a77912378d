# What a stranger can do to a live tunnel (K31): nothing found to fix

**Source.** The list of known bugs named the denials of service in `SECURITY.md`, and said that Nebula's key is both an AEAD key and an HKDF input.

**The key.** That was true of the first lane protocol, which `journal/checks/review-handshakes.md` reviewed. Since protocol 2, and so in both releases, lane keys come from
Noise's `REKEY` of that key (`laneRoot` in `plane/keys.go`), which keys nothing but the cipher. `SECURITY.md` has nothing to add.

**The denials of service.** Each was read again, by a model, and none was run. Three touch a live tunnel:
- A raced copy of a sealed packet moves it, and a forged recv_error steers a search. Both need someone who sees the traffic, who could as well drop it.
- In the first 20 s after a start, a stranger can cause one new handshake with a Nebula peer. The old tunnel carries traffic until the new one is up.

The others delay new tunnels or fill the link. They stay in `SECURITY.md`.
