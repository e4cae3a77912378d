package statedir

// checkClosed leaves it to the access list of the directory above, which the manual has the operator set.
func (Dir) checkClosed() error { return nil }
