package bench

import "testing"

func TestTransfersFillALinkThatLosesMuch(t *testing.T) {
	t.Parallel()
	if got := windowed("rough/one-link", 5*second).share(t, 1); got < 80 {
		t.Errorf("%.0f%% of a clean link", got)
	}
}
