package bench

import (
	"context"
	"fmt"
	"time"
)

// A yardstick is a variant of a case, whose goodput on the same seed the subjects' is a share of.
type yardstick struct {
	name string
	bare bool // it runs once, with no tunnel, and not for each subject
	Case
}

// against gives c a yardstick, which is c after an edit.
func (c Case) against(name string, bare bool, edit func(*Case)) Case {
	y := &yardstick{name, bare, c}
	y.Name += " (" + name + ")"
	edit(&y.Case)
	c.yardstick = y
	return c
}

// oneLink replaces the paths by one of their total rate and their mean delay, which loses nothing and caps no flow.
func oneLink(c *Case) {
	link := c.conditions(0)
	link.Rate, link.Cross, link.Delay, link.Loss = 0, 0, 0, 0
	for i := range c.lab.Paths {
		p := c.conditions(i)
		link.Rate, link.Cross, link.Delay = link.Rate+p.Rate, link.Cross+p.Cross, link.Delay+p.Delay
	}
	link.Delay /= time.Duration(c.lab.Paths)
	c.lab.Paths, c.lab.Path, c.lab.FlowCap, c.path = 1, link, 0, nil
}

// compareWithYardstick runs the yardstick, unless it is among those measured on this seed, by subject.
func (t *trial) compareWithYardstick(ctx context.Context, measured map[string]*trial) error {
	y, subject := t.yardstick, t.subject
	if y == nil {
		return nil
	}
	if y.bare {
		subject = Subject{Name: "bare"}
	}
	base := measured[subject.Name]
	if base == nil {
		base = &trial{options: t.options, Case: y.Case, subject: subject, seed: t.seed}
		base.lab.Congestion, measured[subject.Name] = t.lab.Congestion, base
		if err := base.run(ctx); err != nil {
			return err
		}
		base.print()
	}
	if base.failure != nil {
		t.check(fmt.Errorf("%s: %w", y.name, base.failure))
	}
	if base.goodput() > 0 {
		t.record("% of "+y.name, 100*t.goodput()/base.goodput())
	}
	return nil
}

func (t *trial) goodput() float64 {
	for _, f := range t.figures {
		if f.name == goodputFigure {
			return f.value
		}
	}
	return 0
}
