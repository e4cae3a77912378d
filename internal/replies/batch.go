// Package replies gathers what a lighthouse sends into few sends, since a send costs far more than a message.
// H names the host that a message is for. Its zero value names none.
package replies

// Batch is messages that wait to be sent. The zero Batch is empty.
type Batch[H comparable] struct {
	messages []message[H]
	bodies   []byte
	group    [][]byte // scratch, for Flush
}

// message has its body in Batch.bodies.
type message[H comparable] struct {
	to         H
	start, end int
}

// Add keeps a copy of a message.
func (b *Batch[H]) Add(to H, body []byte) {
	b.messages = append(b.messages, message[H]{to, len(b.bodies), len(b.bodies) + len(body)})
	b.bodies = append(b.bodies, body...)
}

// Flush empties the batch. It calls send once for each host, with that host's messages in order.
func (b *Batch[H]) Flush(send func(to H, bodies [][]byte)) {
	var none H
	for i := range b.messages {
		to := b.messages[i].to
		if to == none {
			continue
		}
		b.group = b.group[:0]
		for j := i; j < len(b.messages); j++ {
			if m := &b.messages[j]; m.to == to {
				b.group, m.to = append(b.group, b.bodies[m.start:m.end]), none
			}
		}
		send(to, b.group)
	}
	b.messages, b.bodies = b.messages[:0], b.bodies[:0]
}

func (b *Batch[H]) moveTo(other *Batch[H]) {
	for _, m := range b.messages {
		other.Add(m.to, b.bodies[m.start:m.end])
	}
	clear(b.messages)
	b.messages, b.bodies = b.messages[:0], b.bodies[:0]
}
