# A server with hundreds of busy clients

**Problem.** With 300 clients pulling, half of a server's CPU went on control. Each client had 8 lanes, its own probe trains and 100 reports a second, however little it carried.

**Decision.** A host with many busy peers says so in each report. Both ends then report less often, space their trains, and open lanes by the number of transfers.
