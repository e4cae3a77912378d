package mono

import "time"

// boot is the start of this process, as no daemon runs here.
func boot() time.Time { return time.Now() }
