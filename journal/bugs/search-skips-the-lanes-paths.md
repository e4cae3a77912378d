# A search never tried the paths that the lanes held

**Found by** a tester (a model): `lanes-sheltered-receiver-never-asked` and `lanes-many-lanes-hide-the-last-path`.

**How it showed.** After two waves of dead paths, a one-way flow stalled for 15 to over 40 s and the tunnel was dropped: in 4 to 5 pairs of 10 behind a firewall, and 13 of 31 with many lanes.

**Cause.** The second wave took the path of the receiver's reports. The sender, silent on every path, probed its base and paths that were *not in use*. After the first wave those were
exactly the dead ones, as the lanes had taken all that worked. So no urgent probe reached the receiver, which had no data out and suspected nothing. Nor could a base ever take a lane's path.

**Fix.**
- Half of a silent round's width goes to the lanes' own paths, in turn. Each has one turn until the peer shows a sign of life, so a paused peer is sent no more than before.
- Once a search is overdue (its fourth round), the base may take a lane's path. That lane gives it up as in a move by choice, and looks for another.
- While the base is in trouble, reports take the lane that was last answered. They took the first that was not in doubt, which an idle lane on a dead path never is.

**Cost.** A search with eight lanes tries 34 free paths and the lanes' eight, where it tried 42 free ones.

**Tests.** `TestOneWayFlowsIntoANATOutliveWavesOfDeadPaths` (27 of 60 cases failed before), `TestManyLanesOutliveWavesOfDeadPaths` (4 seeds of 10) and
`TestBaseTakesTheLanesPathIfNoOtherWorks` (10 of 10). All pass on 40 seeds.
