package repair

// fifo is a queue that reuses its room.
type fifo[T any] struct {
	items []T
	head  int
}

func (q *fifo[T]) all() []T  { return q.items[q.head:] }
func (q *fifo[T]) len() int  { return len(q.items) - q.head }
func (q *fifo[T]) first() *T { return &q.items[q.head] }

func (q *fifo[T]) push(item T) {
	if len(q.items) == cap(q.items) && q.head >= q.len() {
		n := copy(q.items, q.all())
		clear(q.items[n:])
		q.items, q.head = q.items[:n], 0
	}
	q.items = append(q.items, item)
}

func (q *fifo[T]) pop() (item T) {
	item, q.items[q.head] = q.items[q.head], item
	q.head++
	return item
}

func (q *fifo[T]) popLast() (item T) {
	last := len(q.items) - 1
	item, q.items[last] = q.items[last], item
	q.items = q.items[:last]
	return item
}

// keep shortens the queue to what slices.DeleteFunc has left of all.
func (q *fifo[T]) keep(left []T) { q.items = q.items[:q.head+len(left)] }
