package offload

// Header returns the super-packet's IP and TCP headers.
func (w *Whole) Header() []byte { return w.headers }

// Segment returns the size that Reset was given.
func (w *Whole) Segment() int { return w.segment }

// Header returns the IP and TCP headers of a write that StartSlice has begun. They may be changed.
func (j *Joiner) Header() []byte { return j.head[HeaderLen : HeaderLen+j.headers] }
