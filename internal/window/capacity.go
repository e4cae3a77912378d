package window

// Capacity returns the bytes a second that the leg would send if it had enough. Rate is only what it has had.
func (c *Controller) Capacity() float64 { return c.pace() }
