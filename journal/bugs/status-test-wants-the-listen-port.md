# A test of status took the base's path for fixed

**Found by** CI on an idle machine: `TestCLIShowsAMixedFleet` wanted a Laneway peer at port 4242, and status showed 63036.

**Cause.** The test was wrong, by reading. Status shows where the base tunnel leads now. A path that stalls is left as a dead one is, and the new path may lead to a port of the peer's pool.
The failure was not repeated: 12 runs with random pauses of up to 150 ms all passed.

**Fix.** The test wants the very address and port that the API gives for the base, where it used to accept any address. It still wants 4242 if nothing has moved, and always for Nebula.
