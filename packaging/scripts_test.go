package packaging

import (
	"os"
	"os/exec"
	"testing"
)

func TestTwoBuildsAtOnceBothGetTheCipherLibrary(t *testing.T) {
	t.Parallel()
	cmd := exec.Command("bash", "-ec", `apt-get() { sleep 0.2; }; dpkg-deb() { mkdir -p tree/usr; }; export -f apt-get dpkg-deb
		../scripts/fetch-ipsec-mb & ../scripts/fetch-ipsec-mb; wait $!`)
	cmd.Env = append(os.Environ(), "XDG_CACHE_HOME="+t.TempDir())
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, out)
	}
}
