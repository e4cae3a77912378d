# A host behind a NAT kept open another port than the one that others held

**Found by** testers (models): `peers-lighthouse-hands-out-pool-port`, `peers-uncallable-after-lossy-lighthouse-path` and `lanes-nat-forgets-primary-after-failover`. The lighthouse's session and the renewal were found by reading.

**How it showed.** A host behind a port-preserving NAT could not be called, at times with no fault at all. After a failover, an idle one could not be reached on its own tunnel.

**Cause.** "The primary path" stood for three things that part after a failover: the path that works, the address that others hold, and the NAT session that traffic keeps open.

| What parted | Effect | Fix |
|---|---|---|
| A lighthouse's tunnel is on a pool port, which it hands out | Punches left from the listen port, which no caller knew. Our own calls came from a port that the peer had not punched to | Punches also leave from each port that a lighthouse sees. From its third retry, so does message 1 |
| The base has left the primary path | Data and lighthouse updates kept only the base's session open. The primary's expired, and the tunnel had "spoken", so it was not punched | While the tunnel speaks elsewhere, the primary path is punched at each check, whatever `punchy.punch` says: Nebula's traffic would have kept it open. An idle tunnel punches the base's path too |
| The primary path is dead | A renewal called there and on one pool port a round, and took 38 s past seven dead paths | Its retries also take the base's path |

**Not done.** Bringing a Laneway tunnel back to the listen port mends neither a dead listen path nor a Nebula lighthouse. A sealed test in place of the punch would count as activity, so `drop_inactive` would never fire.

**Cost.** One byte every `connection_alive_interval` for a tunnel in use whose base has moved. One more copy of message 1 a retry, only while a lighthouse sees a pool port; in a crowd it takes the pool's turn instead.

**Wrong guess.** The first simulation cut only the client's direction, and passed with no fix. The server's reports then still came by the primary path, so its expiry raised a search, which mended it. Both bases must have moved.

**Tests.** `TestHostThatItsLighthouseSeesAtAPoolPortMeetsShelteredPeers`, `TestNATKeepsThePrimaryPathOpenAfterAFailover`, `TestLighthouseHandsOutAnOpenSessionAfterAFailover` and `TestRenewalTakesThePathThatWorks`.
Each failed on every seed before. The simulated NAT's sessions can expire for them.
