package authority

// turn is a lock that may be held while waiting for the database. A virtual clock stands still while anybody waits for a sync.Mutex.
type turn chan struct{}

func newTurn() turn { return make(turn, 1) }

func (t turn) Lock()   { t <- struct{}{} }
func (t turn) Unlock() { <-t }
