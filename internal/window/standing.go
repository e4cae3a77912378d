package window

import (
	"time"

	"laneway/internal/judge"
)

// A leg that gives way is cut in proportion to the queue, by mostWay at most. With fullWay of queue that would be its whole window.
const fullWay, mostWay = 8 * time.Millisecond, 0.25

// SetStanding gives the leg's weight beside the highest class that it may meet, which is at most 1.
func (c *Controller) SetStanding(standing float64) { c.yields = 1 - standing }

// Yields reports whether it gives way to a higher class. Its size then says nothing of the path, or of the connections inside.
func (c *Controller) Yields() bool { return c.yields > 0 }

func (c *Controller) standing() float64 { return 1 - c.yields }

// givesWay reports whether a leg of less than full standing has met a queue. Others hold one at their target, and it leaves none.
// So it is cut for as long as they can use the room. See journal/classes.md.
func (c *Controller) givesWay() bool { return c.Yields() && c.queue.Verdict(noise) == judge.Standing }

// giveWay cuts the window, down to the leg's standing times the most that it has lately carried.
func (c *Controller) giveWay(carried float64) {
	queue := c.queue.Length()
	cut := min(mostWay, queue.Seconds()/fullWay.Seconds())
	least := min(c.size, c.standing()*c.peak*c.span(queue))
	c.size, c.growth = max(min(c.size, carried*c.span(0))*(1-cut)+c.extra()/2, least), c.leastGrowth()
}
