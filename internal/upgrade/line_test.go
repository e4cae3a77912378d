package upgrade

import (
	"errors"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"laneway/internal/handover"
)

func TestAnAnswerThatCameDuringAPauseIsRead(t *testing.T) {
	fds, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)
	var ends [2]*line
	for i := 0; i < len(ends) && err == nil; i++ {
		ends[i], err = newLine(fds[i])
	}
	if err != nil {
		t.Fatal(err)
	}
	defer ends[0].Close()
	defer ends[1].Close()
	if err := errors.Join(handover.NewStream(ends[1]).Send(handover.Message{Step: handover.StepCarrying}), ends[0].SetDeadline(time.Now().Add(-time.Second))); err != nil {
		t.Fatal(err)
	}
	old := handover.NewStream(ends[0])
	for _, want := range []error{nil, os.ErrDeadlineExceeded} {
		if _, err := old.Expect(handover.StepCarrying); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}
